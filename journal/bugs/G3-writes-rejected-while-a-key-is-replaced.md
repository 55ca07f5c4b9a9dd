# G3. Without the event trigger, updates were rejected while a key was replaced

**How it showed.** `DROP CONSTRAINT doc_pkey` was followed by `ADD PRIMARY KEY` half a second later. About 20 of 690 updates were rejected for good as `constraint`, with SQLSTATE 55000.

**Found by.** A tester of the core.

**Cause.** Until a tailer has unpublished the table, Postgres refuses to update it, since it has no replica identity (K8). The node took that for a refusal by a constraint or a trigger.

**Fix.** The fix of [G2](G2-renamed-label-rejects-writes.md) is not enough: if the key is back before a tailer has looked, there is no migration to hear of. So this error now counts as passing, and the write waits.
So does the 42P10 of an upsert whose `ON CONFLICT` finds no key. `@levada/server` likewise no longer rejects a mutator for the 55000.

A trigger or a mutator may update a published table that never has a key. Those failures count against the write, which is given up if they go on.

**Tests.** `TestAWriteWaitsWhileItsTableHasNoKey` and `TestAWriteWhoseTriggerUpdatesATableThatNeverHasAKeyIsGivenUp`, which fail without the fix, and packages/server/test/keyless.test.ts.

**Cost.** A write whose trigger or mutator updates such a table is rejected as `gave_up` after 30 s or more, where it was rejected at once.
