# FN1 to FN4. Ordinary mutators hung, or lost an update

**Found by.** An independent tester of the fixes to mutators.

**How it showed, and the cause.** All four came of [an attempt at TD2 and FH1](../1520-parts-of-a-mutator-that-overlap.md).

- **FN1.** A Prisma transaction with an `isolationLevel` locked a row, called `tx.update`, and waited for itself on every try. The answer to `SET TRANSACTION` had set its code off, and not that to `BEGIN`.
- **FN2.** After Kysely's `startTransaction()`, a part beside that transaction passed its `FOR UPDATE`, and its update was lost. All code after `BEGIN` counted as the transaction's.
- **FN3.** A pooled connection kept an advisory lock that the mutator had freed in `finally`. A run that was given up for an overlap skipped the unlock, and did not note that.
- **FN4.** Two transactions updated different rows and awaited a third that only read. They hung on every try, since they were taken to overlap, and in turns the third waited for them.

**Fix.** That attempt is undone.

**Tests.** packages/server/test/parts.test.ts, and "its transaction that asks for an isolation level…" in orm.test.ts.

**Cost.** TD2 is as wide as before, and FH1 is open again.
