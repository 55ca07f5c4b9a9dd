# H31. A mutator that broke a deferred constraint was never rejected while a job truncated another table

**How it showed.** A mutator of 1.1 s broke a deferred foreign key, and a job truncated an unrelated table once a second. The write never settled, and held up its device's later writes.

**Found by.** A tester of the fix of H1, which caused it.

**Cause.** After a failed `COMMIT`, Postgres no longer says which tables were read. So every rewritten table was suspected, and each run found a new one.

**Fix.** Once a `COMMIT` has failed, later runs first try `SET CONSTRAINTS ALL IMMEDIATE` in a savepoint. If that fails with the same SQLSTATE, it is the write's error, and only the tables that were read are suspected. Otherwise it is rolled back, and `COMMIT` decides.

**Test.** "rewrites of another table do not hold up a write that breaks a deferred key", in `packages/server/test/rewrites.test.ts`.

**Cost.** Such a write runs twice, and in the second run its deferred triggers may too. If a trigger fails otherwise at `SET CONSTRAINTS` than at `COMMIT`, the third run locks the tables that were rewritten (added with H61).
