# OP13. A queued write reached a row of a run that no node saw

**Found by.** The project's own review of [1320](../1320-a-write-carries-its-basis.md).

**How it showed.** Postgres's files were restored, the app inserted, and Postgres was restarted, all before Levada ran. A queued delete of a lost row then deleted a new one.

**Cause.** The start of this run was taken for the end of the last recorded one. The rows of a run in between passed for the backup's.

**Fix** (`levada.begin_run`). A run reaches only as far as Levada's own marks and deliveries show, and [its ids are on record](../1420-a-backup-knows-its-ids.md). Checkpoints are no longer consulted.

**Tests.** `TestAQueuedWriteReachesNoRowOfARunThatNoNodeSaw`. The test of writes from a lost history now lets its first rows be synced before the backup.

**Cost.** See entry 1420.

**Turned down.** Finding out whether Postgres has run in between. SQL shows no count of starts, and to read the WAL takes rights that Levada's role lacks.
