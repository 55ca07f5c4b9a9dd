# WR4. An ORM that met a migration got its write rejected

**Found by.** An independent tester of writes.

**How it showed.** Drizzle's `findFirst` named a column that had just been dropped. The write was rejected with 42703, where `tx.read` waits.

**Cause.** Only generated statements were judged as out of step.

**Fix.** If the app's own statement misses a name or a type, the write waits if the backend's schema no longer fits Postgres, or if a table has lost that name since this process ran its first mutator (packages/server/src/names.ts). Any other such error is a mistake in the code, and rejects the write.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** A backend's first write reads the names of all tables and columns. Such a rejection first asks one question for each synced table, and reads those names again.

**What failed.** The first fix took any statement that had once worked for broken by a migration, which caused [FB2](FB2-missing-tenant-blocked-its-client.md). A dropped table still looks just like FB2's missing tenant.
Postgres keeps no name of a dropped column, so a process that starts after the migration cannot tell it from a typo: packages/server/test/wr4.known.ts. Putting unsynced names in the generated schema would send them to every browser.
