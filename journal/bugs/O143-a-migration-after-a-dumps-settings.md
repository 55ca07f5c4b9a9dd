# O143. A migration after a dump's settings is taken for a restore

This bug is narrowed, and still open.

**How it showed.** One connection ran a baseline that `pg_dump` had written, and then an ordinary migration. `DROP TABLE` of a retired table expired every client id, and writes to other tables ended as `unknown`. `DROP COLUMN` or `DROP INDEX` made every node copy again.
With no dump at all, the ids also expired if the operator dropped the publication around a migration that rebuilt a table.

**Found by.** A tester of the fixes of [O11](O11-a-restore-in-place-taken-for-a-migration.md) and [O35](O35-a-restore-in-place-that-lacks-a-table.md), which caused it.

**Cause.** The event trigger knows a dump by three settings, which last for the session. It took any dropped part of a synced table for a restore's work, and `levada.end_restore` counted a table that was simply gone as replaced.

**Fix.** A dropped column is no sign of a restore, since no dump drops one. If the event trigger has stood all through the epoch, it sees whatever a dump does. So a table that is gone then counts only once a dump makes it again, and a missing publication says nothing.

**Tests.** Those in `internal/upstream/dumpheader_test.go`.

**Cost.** None.

**The second fix.** A dropped index counts only if the statement is in capitals and names the schema, as a dump's does, or the program is `pg_restore`. That can lose no write: a dump that is spelled otherwise is noticed when it drops the table. The test is `TestOnlyADumpsSpellingMakesADroppedIndexASignOfARestore`. The installed SQL changes.

**Still open.** In such a session, to drop a synced table or partition, or an index in that spelling, still starts an epoch, and to make a written table anew still expires the ids. A dump begins with those very statements, and to overlook one loses saved writes in silence.
So the statement's text is not trusted for those. Without the event trigger, a dropped publication and a replaced table are all that a dump leaves to see.
`TestAMigrationAfterADumpsSettingsIsNoRestore` is expected to fail.
