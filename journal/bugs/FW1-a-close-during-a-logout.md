# FW1. After a close during a logout, the next client outlived it

**Found by.** An independent tester of the last fixes, as a gap in that of FU2.

**How it showed.** A client was made and closed during a logout. The one after it stored the user's rows again.

**Cause.** That close made new clients wait once more, so they missed the wipe.

**Fix.** No client waits until the logout of a shared database has ended.

**Test.** That of FU2, with one more close.

**Cost.** None.
