# H221. A repeated mutator deadlocks a job that truncates a partitioned table (open)

**How it shows.** The job is aborted with "deadlock detected". That takes two truncations during one write. No answer is wrong.

**Found by.** A tester of the fix of H210. The last release has it if the backend's role has privileges on the partitions. Since H36's fix it shows for other roles too, whose mutators used to starve.

**Cause.** The repeated run locks the partition, whose file had changed, and the parent only when the mutator reads it. `TRUNCATE` locks them the other way round.

**No fix has been built.** One could lock a partition's ancestors first.

**Test.** packages/server/test/h221.known.ts is expected to fail.
