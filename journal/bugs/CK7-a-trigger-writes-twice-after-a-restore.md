# CK7. A row operation's trigger writes twice after a restore

**Found by.** A review of [CK3's fix](../1510-run-a-doubted-write-again.md). In an app with mutators, it is a regression of that fix.

**How it showed.** An insert had been committed and not yet reported. After the restore of a dump without the audit table, it was saved again, and that table had two rows for it.

**Cause.** For row operations, `levada.doubted_tables` counts only synced tables. In an app without mutators, an unsynced table raises no doubt at all.

**Fix** ([1570](../1570-at-most-once-before-every-waiting-write.md)). `levada.has_side_effects` says whether a row operation can run the app's code. If so, every table that stayed counts.
`levada resume` raises the doubt also if such a function is merely there, since a migration may attach it again.

**Tests.** `TestARowOperationDoesNotWriteAgainToAnUnsyncedTableThatTheDumpLacks` and `TestWithoutMutatorsATriggerDoesNotWriteAgainToATableThatTheDumpLacks`.

**Cost.** A part of [CK3](CK3-a-dump-without-an-unsynced-table-drops-writes.md) is back, as [CK9](CK9-a-waiting-write-to-a-table-that-the-dump-lacks.md). Client ids now also expire in an app that has functions and no mutators.
Each write of the scenes `dumps` and `lacking` has a trigger that fills the check's history. Where they demand that all writes are saved, they now make the history's tables anew, and their dumps lack another table.
