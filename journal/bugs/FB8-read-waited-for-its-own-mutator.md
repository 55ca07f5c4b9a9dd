# FB8. A read that began with WITH waited for its own mutator

**Found by.** An independent tester of the mutators' fixes.

**How it showed.** A transaction locked a row, and awaited another that ran `WITH ... SELECT`. The write was rejected.

**Cause.** The fix of TC6 took every `WITH` for a change of rows, which waits for the transaction that has locked.

**Fix.** A `WITH` waits only if it locks, or has `UPDATE`, `DELETE` or `MERGE` outside quotes and comments.

**Tests.** packages/server/test/locks.test.ts.

**Cost.** In a `WITH`, a column that is called `update`, `delete` or `merge` can still be taken for the verb, if it has neither quotes nor a table's name.
