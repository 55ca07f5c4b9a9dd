# CK7. A row operation's trigger writes twice after a restore (open)

**Found by.** A review of [CK3's fix](../1510-run-a-doubted-write-again.md). In an app with mutators, it is a regression of that fix.

**How it showed.** An insert had been committed and not yet reported. After the restore of a dump without the audit table, it was saved again, and that table had two rows for it.

**Cause.** For row operations, `levada.doubted_tables` counts only synced tables. In an app without mutators, an unsynced table raises no doubt at all.

**Tests.** `TestARowOperationsTriggerDoesNotWriteAgainToATableThatTheDumpLacks` is expected to fail.

**What failed.** Counting every table passes that test, but brings [CK3](CK3-a-dump-without-an-unsynced-table-drops-writes.md) back, since each write of the scene `dumps` has such a trigger.
With seed 1470127, 152 writes ended as `unknown`, among them all 118 that had only waited. To mend both, something must tell a write that waited from one that was committed. Entry 1510 weighs the ways.
