# PD31. A crash around a migration that only polling notices ended the epoch

**Found by.** The independent tester who listed the promises, and the random test of transactions, in 4 of 60 seeds.

**How it showed.** Every node took a new copy, though promise 45 says that a crash keeps the epoch. Nothing was lost. From Postgres 17 it could happen beside the event triggers too.

**Cause.** `levada.vouched`, the record of how far the tailer has looked, was unlogged. So after a crash or a failover nobody could place the migration among the commits.

**Fix.** The sequence is logged. A delivery, or a copy, waits until its look is on the disk and on the awaited standbys. The special cases for a lost record are gone.

**Tests.** `TestACrashAroundAPolledMigrationKeepsTheEpoch`, `TestAFailoverAroundAPolledMigrationKeepsTheEpoch`.
Neither the random test nor the faults excuse a new epoch for this reason any more, and the random test has its first deadline again.

**Cost.** Where the tailer looks, which is always from Postgres 17, each batch of commits costs one more flush of the WAL and one transaction id. With awaited standbys it also costs a round trip to them.

**Weighed, and not built.** To log the sequence and not wait for the flush leaves a migration that follows the crash unplaced. To go by the last version that the next tailer knows of is wrong for a node that has a later one from another tailer.
