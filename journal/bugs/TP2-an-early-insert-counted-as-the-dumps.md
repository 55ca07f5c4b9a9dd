# TP2. An early insert counted as the dump's

**Found by.** An independent tester of restores.

**How it showed.** The app inserted before `levada resume`, and a queued edit of a lost row overwrote the new one. The table had been empty, or had yet to get its key, or got another index.

**Cause.** Every row older than the newest unique index passed for the dump's. If there was none, the sequence's present value did.

**Fix.** The backup has a record of its ids. Without one, the oldest key counts, and a replaced table with no older row has kept nothing if the app has drawn from its sequence.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).

**What is left.** A dump without the schema `levada` has no record. A row that the app inserts before `pg_restore` has made the key cannot be told from one of a dump made with `--inserts`.
Nor can rows in a table that such a dump has empty, if the sequence does not show that they were drawn ([FG2](FG2-rows-restored-into-ready-tables-counted-as-lost.md)).

If only an unsynced table is restored, the seal stays whole and the record goes on following its sequence. So a row that the app inserts before `levada resume` counts as the dump's, and a queued write can refer to it.
`TestAnInsertAfterTheRestoreOfAnUnsyncedTableDoesNotCountAsTheDumps` shows that, and is expected to fail. No fix for it was tried.
