# H210. A repeated GRANT starved a mutator whose role may not lock a table

**How it showed.** While a job kept granting on all tables, or on their schema, a mutator was not saved if it used a table through a view, a `SECURITY DEFINER` function or privileges on columns: 19 runs in 6 s.
A repeated `CREATE OR REPLACE` of a `security_invoker` view did the same to a reader that had privileges on only some columns of its table.

**Found by.** A tester of the fixes. The fixes of H61 and H161 caused it.

**Cause.** A `GRANT` replaces a row of the catalogue and waits for no lock. The check passed over that only for tables that were locked before the snapshot. These tables can only be locked just after it.
And `LOCK` of a `security_invoker` view asks for privileges on the whole of its tables, so it failed.

**Fix.** In `packages/server/src/rewrites.ts`, a table that was locked late counts as altered only if its name, file, rule, partitions or the names of its columns have changed. A `security_invoker` view is locked late.

**Test.** `packages/server/test/repeated-jobs.test.ts`.

**Cost.** A job that keeps replacing a `security_invoker` view wins a run if it begins between the run's wait for it and the run's lock. A `GRANT` on several schemas is still open: [W163](W163-a-job-that-keeps-changing-two-schemas.md).
