# O30. `pg_restore --clean` of an unsynced table stopped all writes and sync

**How it showed.** The restored table had a foreign key to a synced one, or a synced one's name in another schema. Writes waited until the restore ended, and every node copied again.

**Found by.** A tester of the fix of [O11](O11-a-restore-in-place-taken-for-a-migration.md), which caused it.

**Cause.** The event trigger went by `levada.tables_dropped_from`, which lists the tables that *may* need a note, and matches loosely by name.

**Fix.** It asks whether a dropped relation is in `levada.watched`, as a synced table, its partitions and its indexes are.

**Test.** `TestARestoreOfUnsyncedTablesLeavesTheEpochAndWritesAlone`.

**Cost.** None. The drop of a synced table's foreign key or trigger no longer holds writes, but a restore that goes on to replace that table loses those writes anyway.
