# G153. A migration with an old snapshot got past the event trigger

**How it showed.** Before Postgres 17, a transaction begins under `REPEATABLE READ`. Another session makes a partition and fills it, or `levada apply` lists a further table.
The first transaction then drops or detaches that partition, or rewrites that table. Clients were shown later commits beside the old rows, as `complete`, for up to 5 s.

**Found by.** A tester of the core.

**The cause.** The trigger finds a command's tables in `levada.watched` and `levada.synced`, and compares their notes with the catalog. It relied on a volatile function having a new snapshot,
which holds only under `READ COMMITTED`. With an older one it found no table, or no change. From Postgres 17 the tailer looks at the catalog before each delivery, which covered this.

**The fix.** Above `READ COMMITTED` the trigger also reports which tables and types the command has touched, and its snapshot. The command itself names those objects, so no read is needed.
The report is a row of the published table `levada.touched`, which is deleted at once. Each note now has the id of the transaction that wrote it. So the decoder can tell that a touched table has a note which the
snapshot lacks. It hides that table at that commit, and the table is noted again and backfilled. This depends on the stream alone, so every tailer decides alike.

**What was rejected.** The trigger could write no note at these levels, and ask the tailer to compare the catalog. But a note from another transaction is not exact, so every added or renamed column would be backfilled.
A logical message would do in place of the row, but any role can send one.

**The tests.** `TestAMigrationWithAnOldSnapshotHidesWhatItCouldNotSee` fails without the fix. `TestAnOrdinaryMigrationWithAnOldSnapshotNeedsNoBackfill` checks that
a migration beside one of another table, an index, a comment and a temporary table hide nothing.

**What it cost.** One more table in the schema and the publication, and an insert and a delete for each such command. An `ALTER TABLE` that changes no rows, such as one that sets `fillfactor`,
now has its table backfilled if another transaction has noted the same table since its snapshot. So has an `ALTER SCHEMA` or `ALTER PUBLICATION`, for every table that was noted since.

## The second fix

The report left out two commands that name no table: `DROP INDEX`, which can take away a table's key, and the first transaction of `DETACH PARTITION ... CONCURRENTLY`, whose snapshot is from before its wait for a lock.
Both now report the relations that their transaction has locked for a migration, since `pg_locks` depends on no snapshot. The report has the same form, so the last release's tailers decide alike.

We had also feared that a note which is made before the migration commits, and itself commits after it, would end the hiding early. It does not. Such a note only begins a backfill, and the table is served by the note at the end of that, which reads the catalog again.

**The tests** are in `internal/upstream/oldsnapshot_test.go`. `TestAnOldSnapshotMayDropTheKeyOfATableThatWasListedSince` and `TestAConcurrentDetachMayBeOlderThanItsPartition` fail without the fix. `TestANoteFromBeforeAnOverlookedMigrationServesNoOldRow` passes with or without it.

**What it cost.** Above `READ COMMITTED`, dropping any index has its table backfilled if another transaction has noted that table since the snapshot. So has another table that the same transaction has locked as strongly. The installed SQL changes.
