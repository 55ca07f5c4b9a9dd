# N6. A mutator committed into a half-restored table

**Found by.** The journal admitted it, and an independent tester of the records reproduced it.

**How it showed.** A mutator ran `SET CONSTRAINTS ALL IMMEDIATE`, waited, and then wrote a table that `pg_restore` had just made. The restore failed on a duplicate key.

**Cause.** The check of the seal is a deferred trigger, which that statement fires early.

**Fix.** The trigger inserts a probe, which has a deferred trigger of the same name. Only under `SET CONSTRAINTS` does that fire at once. The check then defers itself again.

**Tests.** `TestAWriteThatBeganBeforeItsTableWasReplacedDoesNotCommit`.

**Cost.** An insert and a delete in an unlogged table, for each mutator that has a transaction to itself. It was not measured.

**What failed.** On paper: locking every written table at the claim would make all mutators wait behind any migration, and a cursor `WITH HOLD` leaves state on a pooled connection.
