# RVE4. A restore forgot the renames that followed a table's own

**Found by.** An independent tester of pages and of the repairs to names.

**How it showed.** A table was renamed, and later one of its columns. After the restore of a dump, an older app's writes to that column were rejected.

**Cause.** The record of a table that has left a name stays after the table has arrived under another. The fix of RVB6 looked such records up by their key's name, and so preferred the stale one to the table's present note.

**Fix.** After a restore, such a record counts only if no synced table's note is of the same table.

**What failed.** Deleting the record at the arrival would not do: each note of a transaction starts again from what was committed.

**Tests.** `TestARestoreKeepsTheRenamesThatFollowedATablesOwn`.

**Cost.** None.
