# WR4. An ORM that met a migration got its write rejected

**Found by.** An independent tester of writes.

**How it showed.** Drizzle's `findFirst` named a column that had just been dropped. The write was rejected with 42703, where `tx.read` waits.

**Cause.** Only generated statements were judged as out of step.

**Fix.** If the app's own statement misses a name or a type, the write waits if the backend's schema no longer fits Postgres, or if the same statement has worked in this process. Any other such error is a mistake in the code, and rejects the write.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** Such a rejection first asks one question for each table. A column that is not synced is recognised only by a statement that has worked before. That guess caused [FB2](FB2-missing-tenant-blocked-its-client.md), and has been deleted.

**What failed.** A second attempt noted the catalogue's names at a backend's first write, and had a write wait if its error named one that a table had lost since. It [has been undone](FK1-a-lost-name-blocked-a-device.md).
A lost name does not show that a release is still to come, so a device could wait for good. Postgres keeps no name of a dropped column, and putting unsynced names in the generated schema would send them to every browser.

**What stays open.** A name that is not synced: packages/server/test/wr4.known.ts.
