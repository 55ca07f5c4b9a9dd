# H32. A slow mutator was never saved while a job refreshed a view that it read

**How it showed.** A mutator worked for 1.1 s and then read a materialized view, which a job refreshed once a second. It was run again and again. A table that a job truncated did the same.

**Found by.** A tester of the fix of H1, which caused it.

**Cause.** Any new file was taken for an empty table, and nothing kept the job from winning each time.

**Fix.** A materialized view's new file does not count, since `REFRESH` writes frozen rows, which every snapshot sees. A table for which a run was repeated is locked in `ACCESS SHARE` mode before the next run's snapshot, so that one repeat is enough.
Such a repeat is made even if the runs before it took over 2 s.

**Test.** The last four cases of `packages/server/test/rewrites.test.ts`.

**Cost.** The job waits for the whole of the repeated run, and not only from its first use of the table. The lock takes the privilege `SELECT`; without it, the mutator is only run again, as before.
