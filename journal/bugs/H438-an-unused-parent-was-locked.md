# H438. A repeated mutator locked a parent that it had not used

**How it showed.** A mutator read only a partition. A job kept refilling that partition and then altering its parent, in one transaction. The two deadlocked about twice a second, and each time the job stalled for 1 s. No answer was wrong, and no release had this.

**Found by.** A tester of the fix of [H221](H221-a-repeated-mutator-deadlocks-a-job.md), which caused it.

**Cause.** The repeated run locked the parent, and then waited for the partition, which the job held.

**Fix** (`locksToHold` in packages/server/src/rewrites.ts). An ancestor is locked only if an earlier run had locked it.

**Test.** packages/server/test/repeated-jobs.test.ts.

**Cost.** An error of Postgres's takes a run's locks with it, so after such a run all ancestors are still locked. A mutator that reads the parent only in a savepoint that it rolls back takes its locks in the order of before H221's fix.
