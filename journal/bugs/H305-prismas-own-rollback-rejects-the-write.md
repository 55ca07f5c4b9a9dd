# H305. A caught error of a Prisma call rejects the write (narrowed)

**How it showed.** A mutator caught the error of a Prisma call that had `include` or `connect`. The write was rejected, also if the mutator had made a savepoint before the call and rolled back to it.

**Found by.** A tester of the clients.

**Cause.** Prisma wraps a call of several statements in a transaction. A library's transaction joins the mutator's, so its `ROLLBACK` undoes nothing, and the write must fail to be rid of that work. Nothing lifted that verdict.

**Fix** (packages/server/src/savepoints.ts). A rollback to a savepoint from before the transaction's `BEGIN` has undone all its work, so the write goes on.

**Test.** packages/server/test/orm.test.ts.

**Cost.** The old verdict had hidden one form of [H460](H460-part-of-a-transaction-saved.md), which this fix exposed until that was fixed too.

**What is left** (packages/server/test/h305.known.ts). Without such a savepoint the write is still rejected, even if the transaction changed nothing. We built nothing for that.
The count of rows does not prove that nothing was changed: a `SELECT` may call a function that writes, and an `UPDATE` of no row fires statement triggers. A wrong guess would save work that the app has rolled back.
