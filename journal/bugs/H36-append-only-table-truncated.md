# H36. A slow mutator that appended to a log was never saved

**How it showed.** A job truncated the log during every run, and the role had no `SELECT` on it.

**Found by.** A tester of the fix of H32. The fix of H1 caused it.

**Cause.** The table was suspected, but the next run did not lock it, since `ACCESS SHARE` takes `SELECT`.

**Fix.** A role that has only `INSERT` locks it in `ROW EXCLUSIVE` mode, as its insert would.

A role with neither privilege, as behind a `SECURITY DEFINER` trigger, cannot use `LOCK`. But `table_to_xmlschema` describes any table, by its id, and keeps the `ACCESS SHARE` lock that it takes. That is a query, and so comes
just after the snapshot. A job that had queued behind the lost run would commit in that very gap each time, so the handler first takes the same lock in a transaction of its own, which waits the job out.

**Test.** The last two cases of `packages/server/test/rewrites.test.ts`.

**Cost.** The job, and for a role that may only insert a `CREATE INDEX`, wait for the whole of the repeated run. A Postgres that was built without libxml refuses that function. There the node sends the write again, and the job can go on winning
until the role is granted `SELECT` or `INSERT`.

**What lost.** Not suspecting a table that has no scans: a read that the counts miss, such as a parallel worker's, would be a wrong answer. Naming the table in a `WITH` query that is never used also locks it, but takes `USAGE` on its schema.
