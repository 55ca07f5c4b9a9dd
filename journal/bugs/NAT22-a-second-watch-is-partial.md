# NAT22. A second watch of a complete query is partial offline (open)

**Found by.** An independent tester of the native clients.

**How it showed.** With a list open and complete, a second watch of it stays partial while the device is offline, and `get` waits.

**Cause.** Each opening waits for a node's answer of its own.

**Fix.** None yet.

**What failed.** Commit 276c84c0 made a new opening complete for as long as the same query was. The simulation requires a node's answer for each opening, and failed. We undid the fix, since that check must be changed and reviewed first.

**Tests.** `TestASecondOpeningOfACompleteQueryIsCompleteOffline`, which is expected to fail.

**Cost.** None.
