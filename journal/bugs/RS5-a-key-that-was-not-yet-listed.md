# RS5. A queued write to a row of the backup was rejected

**Found by.** An independent reviewer of the tests.

**How it showed.** A row with a computed key was inserted just before a backup. After the restore, the app updated it before Levada ran. A queued write by that key was rejected as `missing_id`.

**Cause.** [The list of computed keys](../1500-a-backup-lists-its-computed-keys.md) lags behind the table, so a backup can have a row without its entry. Only the row's age then speaks for it, and an update takes that away.
A synced primary key lags as the tailer does. Any other column, as of an unsynced table, lags by up to a hundred times its last scan.

The first test of [RS1](RS1-a-scrambled-key-was-given-again.md) took its backup right after the insert. Its successor waits until the key is listed, and the manual gave the gap as a limit.

**What failed.** Every row is the backup's if the app has not drawn from the sequence since the restore. We tried by hand, on Postgres 17, to tell that by the sequence's `log_cnt`, which is 0 after a dump's `setval`.
It was also 0 after 33 inserts, and after one insert and a crash. So that would let a queued write reach a new row, which is RS1.

**Why it is open.** Take a backup with the row, which the app then updates. Take another without it, after which the app inserts that row and updates it. Both leave the same rows, last value and list, and the same write must be saved in one and refused in the other.
Only an entry made in the inserting transaction would tell them apart. That takes a trigger on each such table, also on unsynced ones that Levada may not own. It was not built.

**Tests.** `TestAQueuedWriteReachesABackupsRowWhoseKeyWasNotYetListed`, which is expected to fail for a synced and an unsynced table.
