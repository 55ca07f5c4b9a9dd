# RS2. An insert after a restore of rows counted as the backup's

**Found by.** The project's own review of [1420](../1420-a-backup-knows-its-ids.md).

**How it showed.** A table was emptied, and its rows and its sequence were restored. The app gave a lost id to a new row before `levada resume --rows-only`, and a queued delete removed that row.

**Cause.** For a table that stayed, `levada.cut_by_dump` trusts every id that the sequence has given by then.

**Why it is open.** A backup of row 1, followed by the app's insert of row 2, leaves the same rows and the same last value as a backup of both rows that is restored by two inserts.
To refuse the first, Levada would have to refuse queued writes to restored rows, and to the tables that were not restored, since the command does not say which were.

**Tests.** `TestAnInsertAfterARestoreOfRowsDoesNotCountAsTheBackups`, which is expected to fail.
