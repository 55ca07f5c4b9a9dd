# C22. After storage had filled up, a reload sent a temporary id

**Found by.** The review of b9051ec.

**How it showed.** An insert was saved after the disk had filled up. After a reload, the queued write that used its id was saved with the temporary
id.

**Cause.** The settled insert was deleted from the device, but its real id was only in memory.

**Fix.** The transaction that deletes settled writes also stores the real ids, and how far writes were sent, if there is room then. If there is none,
the later write is rejected as `missing_id`, by the fix of C2.

**Test.** packages/client/test/temporary.test.ts.

**Cost.** None that we know of.

**What lost, and what remains.** Leaving the insert on the device does not help: the device does not know that it was sent, so a reload gives it up as
`unknown`.
