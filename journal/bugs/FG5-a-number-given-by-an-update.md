# FG5. A number that an update gave was not recorded

**Found by.** An independent tester of restores.

**How it showed.** Drafts got their unique numbers by `UPDATE`. After a restore, queued writes that referred to those rows of the backup were rejected.

**Cause.** The tailer noted ids only for inserts and for changes of the primary key.

**Fix.** It notes every update of a table that syncs a sequence's column outside its key. Such an id may be an old row's, so where the record is missing or outdated, `levada.witness` starts from the table's highest id or from the sequence.

**Tests.** `TestAQueuedWriteRefersToARowOfTheBackupThatNoInsertShowed`.

**Cost.** Up to 50 small queries a second while such a table is updated. It was not measured.
