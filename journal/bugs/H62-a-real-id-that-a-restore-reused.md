# H62. After a restore, a queued write by a real id could reach another row (narrowed)

**How it showed.** A user's insert got the id 1 after the backup was taken. Offline, she deleted the row by that id. Postgres was restored, and the sequence gave 1 to a new row. The delete then removed the new row, if the rules allowed it, and was reported saved.

**Found by.** The developer who fixed O6, which was the same for temporary ids.

**Cause.** A write names a row by its key alone, and a restored sequence gives out the same keys again. [Moving the sequences on](../../docs/restoring.md) before you start prevents it.

**Fix.** `ledger_behind` now says from which write on Postgres has lost the client's writes. Both clients remember which write made each id.
A write that updates, upserts or deletes the row of a lost insert is rejected as `missing_id`, and never sent, if it was made before the patch that brought the restored rows. Writes to the rows that survived go ahead.

**Tests.** packages/client/test/lost.test.ts, and `TestAfterARestoreAWriteDoesNotReachTheIDOfALostRow`.
The black-box check took `not_found` for a change of a lost note. It now takes `missing_id` too, for those same writes alone, and only from the device that inserted the note, once it has been told of the restore that lost it.

**Cost.** One more field in the error, and one more query for each client that is told of a restore. The TypeScript client stores up to 500 short entries more, and the Go client a table and a number with each id.
The TypeScript client shows the write's guess until its rejection comes, a round trip after the restored rows.

**What lost.** To reject every write that was queued before a restore, or each that names one of the client's own inserts, needs no new field. But most of those writes are good.
The first fix also rejected writes to every higher id of the table, which threw good writes away: [H140](H140-a-restore-threw-away-good-writes.md).

**A second fix: foreign keys.** A card that was added offline to a lost list went into the list that now had its id. The TypeScript client now also looks at each column that a relation of the written table joins to a `serial` key.
It still goes only by the ids of its own lost inserts. The test is "no queued write refers to a new row by a lost row's id" in lost.test.ts.
The cost: if `withRelations` joins one column to several tables, a write is rejected when its value is a lost id in any of them.

**What is left, and why.** The client must have inserted the row itself, among its last 500 runs of consecutive ids (in Go, the last 10,000 ids), and be told `ledger_behind`, which it is not [after a dump without the ledger](H143-a-dump-without-the-ledger.md). Otherwise nothing says where the sequence stood: a node sees it only once the app may have inserted again.
An id in a mutator's arguments is not recognised. Nor in Go, whose client knows no relations, is one in a foreign key or in a key of several columns. packages/client/test/h62.known.ts shows a row that someone else had inserted.
