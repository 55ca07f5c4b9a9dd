# G152. Serializable migrations conflicted in the event trigger

**How it showed.** Two `SERIALIZABLE` migrations of different synced tables overlapped. If the first had committed when the second ran its command, the epoch ended, and every node copied again.
If both were open, the second failed at its commit with `40001`.

**Found by.** A tester of the core.

**The cause.** The trigger runs in the app's transaction, so Postgres counts its reads and writes as the migration's. It scanned all of `levada.synced`, which is small, and then updated one row.
So each migration had read what the other wrote. A serialization failure outside the loop of `levada.note_migration` was taken for an unforeseen one, which ends the epoch.

**The fix,** in two parts.

- Above `READ COMMITTED`, a failure to make a note no longer ends the epoch. The trigger reports the command as it does for [G153](G153-a-migration-with-an-old-snapshot.md), as one that has seen no note, so only its own tables are backfilled.
  From Postgres 17 the tailer finds the migration by itself.
- The trigger reads only the notes that it needs, by their index. Scans of the table and of the index alone are off, since those lock the table or a page. One search had the catalog's collation, and so could not use the index.
  The table's pages are kept nearly empty, so that an update adds no entry to the index.

**What is still open.** `levada.watched` has a row for each index and partition. Postgres locks its index by the page, so two migrations conflict if each adds to it after the other has read it.
`TestSerializableMigrationsMayIndexTwoTablesAtOnce` shows that. Two migrations of one table, as of an enum and of a table that uses it, conflict over its note.
Postgres also locks a whole page of `levada.synced` once a transaction has read three notes on it, so two migrations of many tables each may conflict; that was not tried.
A serialization failure at the end of the first transaction of `DETACH PARTITION ... CONCURRENTLY` hides its table through `levada.unnoted`; no test reaches that.

**What was rejected.** There would be no conflict if the trigger wrote nothing under `SERIALIZABLE`, and left the note to the tailer. But such a note is not exact, so every added or renamed column would be backfilled, also where no migrations overlap.

**The tests.** `TestSerializableMigrationsOfTwoTablesMayOverlap` and `TestASerializationFailureInTheTriggerCostsOnlyItsTable` fail without the fix.

**What it cost.** `levada.synced` takes up to a page for each table.

## The pool for records

The same tester saw that this pool alone did not set its isolation level. Under `default_transaction_isolation = serializable`, a batch that had waited for another node's write of one of its records failed as a whole, and was tried again after half a second.
The pool now asks for `READ COMMITTED`, as the others do. The test is `TestAWriteThatWaitsForAnotherSucceedsWhateverTheDefaultIsolation`.
