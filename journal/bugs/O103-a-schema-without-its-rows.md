# O103. Levada took its own empty tables for the app's

**How it showed.** A node refused a database that was made from `pg_dump --schema-only`, and advised renaming the schema `levada`, which made things worse. `levada doctor` found nothing to mend. Running nodes stopped in the same way after a `TRUNCATE` of every table.

**Found by.** A tester of the operator's tools.

**Cause.** Without a row in `levada.meta`, nothing counted as installed, and a first installation refuses a schema that has tables. The doctor did not make that check.

**Fix.** A schema that has the column `levada.meta.secret` and the function `levada.footing` is Levada's, and is installed again. The doctor makes the same check as a start.

That alone let nodes start, but every client's first write was told `write_gap` for ever: the ledger's functions had their stamp, so their script did not run, and `levada.horizon` lacked its one row. The script now also runs if that row is missing.

The tests are `TestLevadasOwnSchemaWithoutRowsIsInstalledAgain`, `TestExamineRefusesASchemaOfTheAppsAsInstallDoes` and `TestClientsWriteAgainAfterLevadasTablesHaveBeenEmptied`.

**Cost.** One query at a start. Such a database does not say which replica identities were Levada's, so `levada uninstall` leaves them.

This fix at first broke a restore whose rows follow its definitions ([O141](O141-a-restore-in-two-files.md)).
