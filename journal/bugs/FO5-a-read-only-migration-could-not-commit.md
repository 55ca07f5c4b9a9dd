# FO5. A migration that turned read-only could not commit

**Found by.** An independent tester of the fixes.

**How it showed.** A transaction added a partition and then ran `SET TRANSACTION READ ONLY`. Its commit failed with "cannot execute INSERT in a read-only transaction".

**Cause.** The fix of [PG8](PG8-adding-many-partitions.md) left the table's note to a deferred trigger, which could no longer write. The same trigger is queued by any `ALTER TABLE` whose text looks like a concurrent detach.

**Fix.** The command that adds a partition writes its note at once, from the last note and that partition ([1600](../1600-no-note-waits-for-the-commit.md)). In a read-only transaction the deferred trigger does nothing: a real concurrent detach has its transaction to itself.

**Test.** `TestAMigrationMayTurnReadOnlyBeforeItCommits`.

**Cost.** One transaction adds 180 partitions in 2.4 s, in place of 0.4 s. To a table that has 360, it adds them in 7.2 s, in place of 1.1 s. A transaction that adds one writes one note, as before.
