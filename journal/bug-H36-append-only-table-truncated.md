# H36. A slow mutator that appended to a log was never saved

**How it showed.** A job truncated the log during every run, and the role had no `SELECT` on it.

**Found by.** A tester of the fix of H32. The fix of H1 caused it.

**Cause.** The table was suspected, but the next run did not lock it, since `ACCESS SHARE` takes `SELECT`.

**Fix.** A role that has only `INSERT` locks it in `ROW EXCLUSIVE` mode, as its insert would.

**Test.** The last case of `packages/server/test/rewrites.test.ts`.

**Cost.** The job, and a `CREATE INDEX`, wait for the whole of the repeated run.

**Still open.** A role with neither privilege on the whole table, as behind a `SECURITY DEFINER` trigger, cannot lock it: `h36.known.ts`. Not suspecting a table that has no scans was considered and not built. A read that the counts miss, such as a parallel worker's, would then be a wrong answer.
