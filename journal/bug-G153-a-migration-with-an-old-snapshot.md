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

**What is left.** The report leaves out indexes, and the first transaction of `DETACH PARTITION ... CONCURRENTLY`, whose snapshot is as old as that one statement.
A note that is made before the migration commits, and itself commits after it, ends the hiding early. The comparison every 5 s covers all three.
They stay open under this number, and `TestAnOldSnapshotMayDropTheKeyOfATableThatWasListedSince` shows the first.
