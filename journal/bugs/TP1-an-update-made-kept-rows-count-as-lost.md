# TP1. An update made a backup's rows count as lost

**Found by.** An independent tester of restores.

**How it showed.** After a restore the app updated its newest rows, or a migration rewrote them, before Levada ran. Queued edits of those rows were rejected.

**Cause.** The backup's highest id was taken from the rows' `xmin`.

**Fix.** The backup has a record of its ids.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
