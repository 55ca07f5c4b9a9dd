# H601. A mutator that an emptied partition has failed locks that partition's parent

**How it shows.** A mutator reads only a partition, and gets an error from Postgres if that is empty. A job keeps refilling the partition and then altering its parent, in one transaction.
The two deadlocked 18 times in 10 s, and the job was aborted once. No answer was wrong.

**Found by.** A tester of the fix of [H438](H438-an-unused-parent-was-locked.md).

**Cause.** An error takes a run's locks with it, so the repeated run cannot tell which ancestors were used, and locks them all, the parent first. That order came with the fix of [H221](H221-a-repeated-mutator-deadlocks-a-job.md).
Before that, the same deadlock came whenever the parent's name sorted first.

**Tried.** Keeping what earlier runs had locked across the error did not help. The fix of H221 stays, since its job, a plain `TRUNCATE` of the parent, is commoner.

**Test.** packages/server/test/h601.known.ts, which is expected to fail.

**Later.** The run after such an error holds the partition but not its ancestors, and waits for no lock. Only if it meets one, or fails again, does a third run hold them all. The test passes, in `repeated-jobs.test.ts`, beside one for a job that begins at the parent.
