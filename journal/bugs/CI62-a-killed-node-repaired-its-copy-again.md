# CI62. A killed node repaired its copy again, which a test did not allow

**Found by** CI.

**How it showed.** `TestOddWorkloadThroughMixedFaults` counted four reads of each table after one lost slot, with three nodes. No answer was wrong. One of three further runs had the same four.

**Cause.** The test's count. Its faults drop the slot, wipe the log, and then kill a node. Nodes share a repair through the log, so without that each may read Postgres.
The killed node had not saved its copy since the gap, and so repaired it again after its restart, as it must. That happened in all three runs, and showed only when no repair had been shared.

**Fix.** The test allows one repair for each node's process, and so one more for each kill of a node that follows the loss. Runs without such a kill have the bound that they had.

**Test.** `TestOnlyANodeThatIsKilledAfterASlotsLossMayReadAgain` checks the count.

**Cost.** This run's bound is four where it was three.
