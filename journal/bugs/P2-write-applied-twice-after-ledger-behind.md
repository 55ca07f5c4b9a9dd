# P2. A write was applied twice after `ledger_behind`

**Found by.** The review of b9051ec.

**How it showed.** A node was cut off with writes in its queue, and Postgres lost a commit. The client was told `ledger_behind` elsewhere, and sent its writes again under a new id. The first node came back and applied them under the old one.

**Cause.** `ledger_behind` was decided from a node's copy, and left no mark in Postgres.

**Fix.** `levada.retire` marks the old id under the client's lock, making a row if there is none, and `levada.advance` then refuses it. If the ledger is not behind after all, the client keeps its id and tries again.
The client is told only once the mark has come back through the log, so that a second failover cannot take it away. A state that comes with a retired id and has lost nothing is an old backup, and is told `client_expired`.

A node also writes only to the run of Postgres that its copy follows. So an old queue cannot apply a write that was rejected in the lost history either. Nor can a request that a mutator's backend already holds ([W80](W80-a-request-held-across-a-restore.md)).

**Test.** `TestAWriteCannotBeAppliedUnderAnIDThatItsClientHasLeft`, `TestARetiredIDTakesNoMoreWrites`, `TestANodeWritesOnlyInTheHistoryThatItFollows`.

**Cost.** The ledger has one more column. After a restart of Postgres, writes wait until their node has had a commit from it. Each new connection makes one more round trip.
