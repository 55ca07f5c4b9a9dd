# G160. A note of a catalog that never was

**How it showed.** A transaction begins under `REPEATABLE READ`. Another changes a synced table in a way that no trigger notes: `VACUUM FULL`, `TRUNCATE`, or a migration under `event_triggers = off`.
The first then runs `ALTER COLUMN ... TYPE ... USING`. The column was never backfilled, so clients kept its old values.

**Found by.** The developer who fixed G152, by running the package's tests with `default_transaction_isolation = serializable`.

**The cause.** The old snapshot shows both the row of `pg_class` that the other transaction replaced and the migration's own. The trigger took the old one, and so noted the column's new stamp with the table's old file.
The tailer's next note had the new file with the same stamp. A column counts as rewritten only if both change in one note.

**The fix.** Above `READ COMMITTED`, the trigger makes no note if it sees a row of the table's catalog that a committed transaction has replaced. It reports the command as in
[G153](G153-a-migration-with-an-old-snapshot.md), which hides the table. From Postgres 17 the tailer finds the migration before the next delivery.
[G210](G210-giving-up-a-note-gave-up-too-much.md) has since changed how the table is hidden.

**The test.** `TestNoNoteIsMadeFromACatalogThatHasChangedSinceTheSnapshot`.

**What it cost.** Such a migration has its table backfilled also if the other change was harmless, as a `GRANT` on the table is.
