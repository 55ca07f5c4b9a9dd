# FB12. The test of a lossy failover had a client that never went offline

**Found by.** The project's own test in CI, on a loaded machine.

**How it showed.** `TestAWriteFromBeforeALossyFailoverReachesOnlyTheRowsThatTheStandbyHad` said that the delete of a lost row was saved. That looked as if it had removed another row.

**Cause.** The test was wrong. Its client knew two nodes, and the test killed only the first. A client on the second stayed online, so its deletes raced with the kill of the old primary.
If they won, the old primary saved them, rightly, and the failover lost them, as `failover_may_lose_writes` allows.
With a pause of 400 ms before that kill, 2 of 12 runs failed with the same message. In both, the old primary's row was gone before the kill, and the new primary still had its own.

**Fix.** The client can reach only one node, and the test waits until it is offline before it queues the deletes. Levada itself is unchanged.

**Tests.** The same test. It now also checks which rows the new primary has left. It sends the deletes once to the restarted node and once to the one that ran on, where chance used to choose.
It passed 24 of 24 runs, and 12 of 12 with the pause. Both cases fail if the node ignores the verdict of `levada.names_lost_row`.

**Cost.** One more cluster in the end-to-end tests.

**What failed.** Without the pause, 64 runs of the old test in eight processes all passed. CI's log does not say which node the client was on, so the cause of that one run is inferred.
The first suspects were the fixes of FB9 and FB10, and the checkpoint after a promotion. No run showed a fault in them.
