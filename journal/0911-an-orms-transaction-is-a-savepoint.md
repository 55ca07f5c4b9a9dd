# 911. An ORM's transaction in a mutator is a savepoint

Replaced by [2090](2090-a-mutators-connection-has-one-owner.md).

A mutator commits together with its entry in the ledger, so an ORM inside it must not commit. The handler used to drop the ORM's `BEGIN` and `COMMIT`, and to reject the write after a `ROLLBACK`.
Prisma opens a transaction by itself for a nested write, so a mutator could not catch the error of such a call (H305).

Savepoints had been ruled out because two transactions that run at once share one connection, and one's rollback would undo the other's work. The handler has since come to follow Postgres's stack of savepoints, and knows whose statements ran inside each.
So `BEGIN` is now `SAVEPOINT`. A rollback that would undo another's work still rejects the write, as before.

Two things differ from the obvious translation:

- **`COMMIT` does not always release.** `RELEASE` also ends every later savepoint, so the first of two overlapping transactions would destroy the second's. A savepoint is released once none above it is in use.
- **`ROLLBACK TO` is sent only if the mutator goes on.** Mostly the ORM rethrows, and the write is rejected. The handler then needs Postgres's own error to name the constraint, and the transaction's locks to tell whether a migration
  caused the failure. An immediate rollback discards both. We saw this by reading the handler, and did not build the immediate version.

Making a second `BEGIN` wait for the first transaction would let overlapping ones fail apart. It would also hang a mutator that awaits one transaction inside another, so we did not build it.

Each transaction now costs two round trips and a subtransaction, which we did not measure. An app that relied on a caught rollback to reject its write must rethrow.
`SET LOCAL` still outlasts the transaction, as it outlasts Drizzle's nested transaction without Levada. The change added 76 lines of source and deleted 36.
