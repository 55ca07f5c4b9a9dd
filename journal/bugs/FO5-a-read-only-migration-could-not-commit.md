# FO5. A migration that turned read-only could not commit (open)

**Found by.** An independent tester of the fixes.

**How it showed.** A transaction added a partition and then ran `SET TRANSACTION READ ONLY`. Its commit failed with "cannot execute INSERT in a read-only transaction".

**Cause.** The fix of [PG8](PG8-adding-many-partitions.md) left the table's note to a deferred trigger, which could no longer write. The same trigger is queued by any `ALTER TABLE` whose text looks like a concurrent detach.

**What failed.** Having each command that adds a partition write its note at once ([1600](../1600-no-note-waits-for-the-commit.md)). That [held up all clients](FR1-many-partitions-held-up-other-tables.md), and has been undone.

**Test.** `TestAMigrationMayTurnReadOnlyBeforeItCommits` is expected to fail.
