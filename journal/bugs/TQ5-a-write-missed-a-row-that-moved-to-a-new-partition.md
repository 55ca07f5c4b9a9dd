# TQ5. A write missed a row that moved to a new partition

**Found by.** An independent tester of the operator's tools.

**How it showed.** While pg_partman emptied a default partition under eight writers, over 70 valid updates a run were rejected as `not_found`.

**Cause.** A statement that waits for `ATTACH PARTITION` goes on with the partitions from before it. It finds a moved row in none of them, and an insert breaks the default partition's new constraint. Plain SQL does the same, but Levada took it for a verdict.

**Fix** (internal/write/outcome.go). An operation runs once more before it is rejected for a missing row, for a partition's constraint, or by a rule that reads other rows.

**Tests.** `TestAWriteThatWaitsWhileRowsMoveToANewPartitionIsSaved`. Its insert passes without the fix too; the tester saw one rejected, once. Beside the real pg_partman, 5,854 of 5,854 writes were saved.

**Cost.** Those rejections take two runs, for a hidden row as for a missing one. A row that is moved again during the second run would still be missed.

**Turned down.** Locking every partition first, which each write to such a table would pay for.
