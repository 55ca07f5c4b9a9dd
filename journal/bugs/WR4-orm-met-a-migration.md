# WR4. An ORM that met a migration got its write rejected

**Found by.** An independent tester of writes.

**How it showed.** Drizzle's `findFirst` named a column that had just been dropped. The write was rejected with 42703, where `tx.read` waits.

**Cause.** Only generated statements were judged as out of step.

**Fix.** If the app's own statement misses a name or a type, the write waits if the backend's schema no longer fits Postgres, or if the same statement has worked in this process. Any other such error is a mistake in the code, and rejects the write.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** Such a rejection first asks one question for each table. A column that is not synced is recognised only by a statement that has worked before. That guess caused [FB2](FB2-missing-tenant-blocked-its-client.md), and has been deleted.
