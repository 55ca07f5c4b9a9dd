# K13. Levada made two of the app's migrations deadlock

**How it showed.** Two transactions each built an index of one synced table, which Postgres allows at once. The second had also updated a row that the first wanted next. Postgres ended one of them with "deadlock detected".

**Found by.** The developer who fixed [K9](K9-migrations-deadlocked-in-the-trigger.md).

**Cause.** The event trigger updates the table's row in `levada.synced`, and so holds that row until the commit. The second migration's trigger queued for the row, which closed a cycle that the app's own locks did not have.

**Fix.** The trigger never queues. `levada.note_migration` polls for the row, which the deadlock detector does not count as a wait, for at most 5 s or half of the statement's timeout. Then the migration goes on without a note.
If its change cannot have touched rows, as with an index, a tailer notes it later. Otherwise it names the table in `levada.unnoted`, which hides the table from its commit.

That opened another case. The first migration's note was made before the second migration and commits after it, so the note is out of date, and it used to end the hiding.
Now a row stays in `levada.unnoted` until a note deletes it, in the same snapshot in which that note reads the catalog. A table is hidden while it has such a row.

**Test.** `TestLevadaAddsNoDeadlockToTwoMigrations` and `TestANoteThatIsOlderThanAnUnnotedMigrationLeavesItsTableHidden`.

**Cost.** Where there was a deadlock, there is a wait of 5 s for each such command. Where the second migration used to wait for over 5 s, its table is now backfilled, unless it only made an index.
From Postgres 17 that migration also needs a late note, so all deliveries wait until the first migration has ended.

**What lost.** A `lock_timeout` below `deadlock_timeout` is not enough: the app's own wait may have begun earlier, and its check then finds the cycle.
Giving up only when `pg_blocking_pids` shows a cycle would miss two triggers that poll for each other, and one script that drives both connections.
Making the note at the commit would put it after the transaction's own writes, which need it.

**Since.** Giving up after 5 s in every case caused [O21](O21-an-unnoted-migration-could-not-swap-a-key.md) and [O22](O22-two-migrations-stopped-all-sync.md). The trigger now looks for a cycle, and the costs above no longer hold.
