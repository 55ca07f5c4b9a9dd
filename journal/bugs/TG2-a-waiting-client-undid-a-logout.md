# TG2. A waiting client stored its write after a logout

**Found by.** An independent tester of the fixes to devices. The fix of TF5 had caused it.

**How it showed.** A client waited for the one before, and another tab logged out. It made the database anew, and its write was saved at the next sign-in.

**Cause.** A client with a write opened the database when its turn came, also if it had been logged out.

**Fix.** That of [FW2](FW2-a-closing-clients-write-outlives-a-logout.md): a client that has heard of a logout opens no database, and uses none that it was opening.

**Tests.** "leaves nothing of a client that waits for a closing one" and its neighbours, in packages/client/test/logout-tabs.test.ts.

**Cost.** None.
