# W5. One ORM transaction's savepoint undid another's work

**Found by.** The review of b9051ec.

**How it showed.** Two Drizzle transactions ran at once in a mutator. One rolled back to its savepoint, which also undid the other's insert, and the write was reported saved.

**Cause.** They share one connection, and savepoints were passed on unseen.

**Fix.** The handler follows Postgres's stack of savepoints (`savepoints.ts`). If a rollback undoes a statement of another transaction, of `tx` inside an ORM's savepoint, or one that was asked for before the savepoint existed, the write is rejected with the remedy.
Ids that a rollback undoes are no longer reported. Taking turns lost: a mutator that awaits `tx.insert` inside a nested transaction would wait for itself.

**Test.** "a savepoint" in `atomicity.test.ts`.

**Cost.** Such a write is rejected, where a real pool would have saved its good part.

**Savepoints made with `sql`.** At first such a savepoint owned whatever was asked for after it existed, so it still undid in silence the insert of another part that had begun with a read or a request.
The order of statements cannot tell that from the savepoint's own work. The handler now follows the mutator's code across its awaits (`trace.ts`): a statement is inside a savepoint only if its code has waited for that savepoint.
A rollback that may have met another part's savepoint of the same name is refused too. The first fix also refused a savepoint and its rollback in one text, which works again.

**What is left.** A part that waits for a signal from inside the savepoint may count as inside it, as it would on any one connection.
