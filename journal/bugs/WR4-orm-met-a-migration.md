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

**Two histories.** The column `legacy` has been dropped, and the same statement, which worked before, now fails for it.

1. The backend's code names it, and a release that does not is on its way.
2. The backend is final. It passes on the fields that it is given, and an older app has given `legacy`.

The statement, the error and the catalogue are the same, and so can the arguments be. They differ only in a release that has yet to happen. The first must wait for as long as that takes. The second must be rejected, or its device never saves another write.
A bounded wait would only choose a time after which the first is wrong, and hold up the second until then.
