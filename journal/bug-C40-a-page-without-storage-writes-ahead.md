# C40. A page that cannot open its storage writes ahead of what is queued there

**How it shows.** A write waits on the device. At the next load IndexedDB does not open, so the page works in memory, and saves a later change to the same
column. The load after that sends the earlier write, which wins. A tab that goes on alone after its storage has failed can overtake the device's writes in the
same way, but it reports those as `unknown`.

**Cause.** Such a page is a client of its own, as another device is. It can neither read the queue nor leave a note in it.

**Test.** packages/client/test/c40.known.ts. The bug is open.

**What lost.** To hold the page's writes until storage opens would stop all writes in a browser whose IndexedDB never answers, mostly with nothing queued.
A note in `localStorage` could tell the next load that its queue was overtaken. But that load could only give the queue up, which loses writes that mostly conflict with nothing.
A note that something is queued, for which the page would then wait, has not been tried.
