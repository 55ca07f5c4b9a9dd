# H460. A write was saved with part of an ORM's transaction

**How it showed.** A mutator made a savepoint and began two Prisma calls with `Promise.all`. One failed, and the mutator rolled back to the savepoint while the other, a `$transaction` of eight inserts, was still running. The last six rows were saved.

**Found by.** A tester of the fix of [H305](H305-prismas-own-rollback-rejects-the-write.md), which had exposed the form in which the failed call is a transaction too. The form with a plain error was in the last release.

**Cause.** The mutator's own savepoint may have transactions inside it, and nothing checked that they had ended.

**Fix** (packages/server/src/savepoints.ts). Such a rollback rejects the write if a transaction that began after the savepoint is still open. That ends both forms. A savepoint inside an open transaction works as before.

**Test.** packages/server/test/partial-transaction.test.ts.

**Cost.** The write is rejected even if the open transaction has changed nothing yet.

**Unchanged.** Statements outside any transaction that a branch sends after the rollback are saved, as on any one connection to Postgres.
