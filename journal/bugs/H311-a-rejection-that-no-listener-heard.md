# H311. A rejection was never reported if the page that learned of it had no listener

**Found by.** A tester. It is a rest of [C19](C19-rejection-never-reported.md).

**How it showed.** A write was queued offline. The next page was a redirect, or a route without `onFailedWrite`, and the write was rejected while that
page was open. No later page heard of it, so the user's edit vanished without a word.

**Cause.** The page removed the write's contents from storage as if it had reported them, although they only waited in its memory for a listener.

**Fix.** The contents stay until a listener has heard of them. A page without one marks the record as logged, so that an app which never listens does
not log the same rejection at each start. Marking now reads the record first, so it cannot bring back contents that another tab has removed.

**Test.** packages/client/test/reload.test.ts.

**Cost.** In an app that never listens, the contents of an earlier page's rejected write stay on the device for the next 20,000 writes, or until a
logout, and each start has one more transaction. The stored record has a fourth item, which older clients ignore.
A page that dies between a listener's call and the mark reports the rejection again. At first, so did one that was closed ([H462](H462-rejection-heard-twice.md)).

**Unchanged.** A write that is rejected in the page that made it counts as reported, since its `outcome` says so. The same goes for a tab that was
open when another tab made the write.
