# TP9. A foreign key named a lost row of an unsynced table

**Found by.** An independent tester of restores.

**How it showed.** After a restore, a queued task was saved for another customer, who had got the lost one's id.

**Cause.** Only the synced tables' sequences were known.

**Fix.** `levada.numbered` follows foreign keys to any table that Levada's role may read.

**Tests.** `TestAQueuedWriteRefersToNoLostRowOfAnUnsyncedTable`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
