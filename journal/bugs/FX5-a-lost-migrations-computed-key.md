# FX5. A sequence is moved to a key that a lost migration computed (open)

Ended by [2000](../2000-a-fence-before-each-delivery.md).

**Found by.** An independent tester of the fixes, as what was left of [FX2](FX2-a-new-tables-computed-key.md). It is no regression.

**How it showed.** A backup was taken, and a migration then made a key computed while the node ran. After the restore, the migration was run again. The sequence was at 202700060, and 9 of the next 10 inserts failed with duplicate keys.
If the migration had made the table, that took a restart of the node before the table's first row, and one more restore.

**Cause.** Until its next sample, a mark takes a column's keys for the sequence's values. The node drops such marks by asking the catalog, and the restored catalog lacks the computed column.
For a new table the mark survives, and the next sample keeps it, because the new sequence has given nothing yet.

**What a fix needs.** The schema in the log would have to say that a column is computed, or a node would sample after each migration. The first changes a stored format, and was not tried. A sample could drop the new table's mark, but that leaves the changed default, so it was not built either.

**Test.** `TestASequenceIsNotMovedToAKeyThatALostMigrationComputed` is expected to fail. It shows the changed default.
