# G210. Giving up a note gave up too much

**How it showed.** A migration begins under `REPEATABLE READ`, and another session runs `GRANT`, `TRUNCATE` or `VACUUM FULL` on a synced table. The migration then drops that table's primary key,
or adds a partition that needs a replica identity. Its own updates of the table failed, and after its commit so did the app's, for up to half a second.

**Found by.** A tester of the fix of [G160](G160-a-note-of-a-catalog-that-never-was.md), which caused it.

**The cause.** That fix raised an error in `levada.note_tables` before any other work. So the trigger also skipped giving the partition its identity, and unpublishing the table that had no key.

**The fix.** Only that table's note is given up, by `levada.leave_unnoted`, as when its lock cannot be had. That hides the table if it was migrated, and unpublishes it if it has no key.
A replaced row can conceal a change from that comparison. So before Postgres 17, `levada.hide_concealed` also hides each table with such a row that the command has touched.
It takes the place of the report without a snapshot, which would have hidden every table at the trigger's own `ALTER PUBLICATION`.

**The test.** `TestAMigrationThatGetsNoNoteIsStillHiddenAndMayUpdate`.

**What it cost.** Before Postgres 17, a migration that has to unpublish a table also has those others backfilled whose catalog has changed since its snapshot.
