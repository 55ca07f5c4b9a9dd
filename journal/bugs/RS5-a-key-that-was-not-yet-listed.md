# RS5. A queued write to a row of the backup was rejected

**Found by.** An independent reviewer of the tests.

**How it showed.** A row with a computed key was inserted just before a backup. After the restore, the app updated it before Levada ran. A queued write by that key was rejected as `missing_id`.

**Cause.** [The list of computed keys](../1500-a-backup-lists-its-computed-keys.md) lags behind the table, so a backup can have a row without its entry. Only the row's age then speaks for it, and an update takes that away.
A synced primary key lags as the tailer does. Any other column, as of an unsynced table, lags by up to a hundred times its last scan.

The first test of [RS1](RS1-a-scrambled-key-was-given-again.md) took its backup right after the insert. Its successor waits until the key is listed, and the manual gave the gap as a limit.

**What failed.** No fix has been tried. Letting every unlisted key pass would bring RS1 back.

**Tests.** `TestAQueuedWriteReachesABackupsRowWhoseKeyWasNotYetListed`, which is expected to fail for a synced and an unsynced table.
