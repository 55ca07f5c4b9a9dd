# W5. One ORM transaction's savepoint undid another's work

**How it showed.** Two Drizzle transactions ran at once in a mutator. One rolled back to its savepoint, which also undid the other's insert, and the write was reported saved.

**Cause.** They share one connection, and savepoints were passed on unseen.

**Fix.** The handler follows Postgres's stack of savepoints (`savepoints.ts`). If a rollback undoes a statement of another transaction, of `tx` inside an ORM's savepoint, or one that was asked for before the savepoint existed, the write is rejected with the remedy.
Ids that a rollback undoes are no longer reported. Taking turns lost: a mutator that awaits `tx.insert` inside a nested transaction would wait for itself.

**Test.** "a savepoint" in `atomicity.test.ts`.

**Cost.** Such a write is rejected, where a real pool would have saved its good part.

**What is left.** A savepoint that is made with `sql` or on the pool itself belongs to the whole mutator. It undoes whatever was begun after it, as it would on any one connection.
