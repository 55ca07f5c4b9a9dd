# H221. A repeated mutator deadlocked a job that truncates a partitioned table

**How it showed.** The job was aborted with "deadlock detected". That takes two truncations during one write. No answer is wrong.

**Found by.** A tester of the fix of H210. The last release has it if the backend's role has privileges on the partitions. Since H36's fix it shows for other roles too, whose mutators used to starve.

**Cause.** The repeated run locks the partition, whose file had changed, and the parent only when the mutator reads it. `TRUNCATE` locks them the other way round.

**Fix.** `locksToHold` in packages/server/src/rewrites.ts also locks those of a partition's ancestors that the mutator has used, from the top down. If the role may lock the partition but not an ancestor, that lock could only come later, so it is not taken.

**Test.** packages/server/test/repeated-jobs.test.ts, for four sets of privileges.

**Cost.** After a run that ended in an error of Postgres's, all ancestors are locked ([H438](H438-an-unused-parent-was-locked.md)). A role that may read a partition, but reaches its parent only through a view, still takes the locks in the old order.
