# O62. `ANALYZE` hid a partitioned table twice

**How it showed.** Without the event trigger, an `ANALYZE` soon after a partition was detached had the table hidden and backfilled, at its start and again at its end.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** U40's fix counts a partition's dead row in `pg_inherits` as new whenever the transactions that may be attaching one change. It took any holder of `ATTACH`'s lock on the table for such a one, and `ANALYZE` takes the same lock.

**Fix.** Whoever attaches or creates a partition also locks that partition exclusively. So only a transaction that has such a lock on another relation counts.

**Test.** `TestAnalyzingATableThatHasLostAPartitionIsNoMigration`.

**Cost.** None. An `ALTER TABLE` that locks the partitions too still counts.
