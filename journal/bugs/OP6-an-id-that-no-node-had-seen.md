# OP6. A queued update reached a new row, by an id that no node had seen in a row

**Found by.** An independent tester of restores.

**How it showed.** A client inserted while `pg_restore --clean` of one schema began. After `levada resume` another user's row got its last id, and its queued update was saved on that row.

**Cause.** The restore drops the key first, which takes the table out of the stream. Inserts still committed, and the ledger delivered their ids, but nodes note only the ids of rows.

**Fix.** [A write carries its basis](../1320-a-write-carries-its-basis.md), so it no longer matters what a node has seen. A row operation on a table without a key now waits, too.

**Tests.** `TestAWriteFromALostHistoryReachesOnlyTheRowsThatTheBackupHas`, with a dump of one schema.

**Cost.** See entry 1320.
