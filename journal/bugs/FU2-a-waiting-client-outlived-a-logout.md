# FU2. A waiting client outlived a logout

**Found by.** An independent tester of the fixes to devices. The fix of TF5 had caused it.

**How it showed.** After `close()` and then `logout()`, a client that was made at once stored the user's rows again.

**Cause.** It waited for the close, and so opened IndexedDB after the wipe that would have ended it.

**Fix.** The logout of a shared database ends that waiting for new clients.

**Test.** "… does not outwait the wipe of a shared database" in packages/client/test/turn.test.ts.

**Cost.** None.
