# FB7. An ORM's transaction ran the deferred triggers of the mutator's other work

**Found by.** An independent tester of the mutators' fixes. [The fix of H121](H121-settings-outlasted-a-transaction.md) had caused it.

**How it showed.** A mutator wrote a debit, ran an audit transaction with `SET LOCAL lock_timeout`, and wrote the credit. A deferred check of the balance rejected the write.

**Cause.** A transaction with settings ran every deferred trigger at its commit. `SET CONSTRAINTS` runs a trigger for all its waiting rows, whoever wrote them.

**Fix.** packages/server/src/deferred.ts follows who has changed each trigger's tables, by Postgres's counts of rows. A transaction runs only the triggers for which nobody else has rows waiting.
A shared trigger waits for the mutator's end, where the transaction's settings are put in force again, as they were in the last release.

**Tests.** packages/server/test/deferred-triggers.test.ts.

**Cost.** One more statement in a mutator that has transactions. If the database has deferred triggers, one or two more at each commit, and one at each change of transaction.

**What failed.** Postgres cannot run a trigger for only some of its rows. So a shared trigger, and any other that waits with it, sees one set of settings for all rows: packages/server/test/fb7.known.ts.
Rejecting such a write was turned down, since most triggers read no setting.
