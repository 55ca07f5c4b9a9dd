# FB7. An ORM's transaction ran the deferred triggers of the mutator's other work

**Found by.** An independent tester of the mutators' fixes. [The fix of H121](H121-settings-outlasted-a-transaction.md) had caused it.

**How it showed.** A mutator wrote a debit, ran an audit transaction with `SET LOCAL lock_timeout`, and wrote the credit. A deferred check of the balance rejected the write.

**Cause.** A transaction with settings ran every deferred trigger at its commit. `SET CONSTRAINTS` runs a trigger for all its waiting rows, whoever wrote them.

**Fix.** packages/server/src/deferred.ts follows who has changed each trigger's tables, by Postgres's counts of rows. A transaction runs only the triggers for which nobody else has rows waiting.
A shared trigger waits for the mutator's end, where each of its rows gets its writer's settings. Postgres runs deferred triggers in the order of their rows, so each change of transaction
queues a trigger of Levada's, which exchanges the settings at that place in the commit (internal/write/sql/69-turns.sql). These marks queue themselves again while the app's triggers write, so a trigger that another has queued gets the same settings.

**Tests.** packages/server/test/deferred-triggers.test.ts.

**Cost.** One more statement in a mutator that has transactions. If the database has deferred triggers, one or two more at each commit, and two at each change of transaction. From Postgres 18 a mark runs with Levada's rights, so it exchanges only the settings that any role may change. Postgres itself keeps the role there.

**What failed.** Postgres cannot run a trigger for only some of its rows. The first fix therefore gave a shared trigger one set of settings for all rows, so an audit trigger noted the wrong user.
Rejecting such a write was turned down, since most triggers read no setting.
