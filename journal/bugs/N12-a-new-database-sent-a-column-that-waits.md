# N12. A new database sent a column that waits in the migrated one

**Found by.** An independent tester of the project's own records: the manual admitted it.

**How it showed.** `person` had no list of `columns`, and a migration added `reset_token`. That database held the column back. A second one, made from the same migrations and the same file, sent it to everybody.

**Cause.** A table without a list took the columns that it had when a database first got its configuration. So what was synced depended on a database's age, which no file records.

**Fix.** A database refuses to take up a table that has neither a list nor `sync_new_columns`, unless it has synced that table before. The one check is in `Wanted.describe`, which a start, `apply`, `resume` and `doctor` all pass. It covers a table that is new to an old database too, and a backup from before the table was synced. The message names the tables and `levada columns update`.

`--all-columns`, or `LEVADA_ALL_COLUMNS=true`, is the explicit word for the former behaviour. `levada dev`, the demo and the test kit give it themselves, since their nodes serve only a developer. `levada dev` names the tables that need a list before a deployment. A restore without the schema `levada` needs no flag, as it closes such tables until a node has told their columns.

**Test.** `TestADatabaseTakesUpNoTableWhoseColumnsNobodyHasNamed`. `make upgrade` uses a file without lists and no flag, and so shows that an existing installation goes on.

**Cost.** A hand-written file without lists no longer starts on a new database. That includes most of the testers' scripts for other bugs, which now need `LEVADA_BIN=$PWD/scripts/all-columns.sh`.

**What was rejected.**
- Writing the lists into the file at the first start. On a developer's new database that would list the secret, and the next deployment would then sync it in production.
- Telling a column that `ALTER TABLE` added by its row in the catalog. A database from a dump of the schema has no such trace.
- Syncing only the columns that rules and queries name. The app would get rows without their columns, in place of a message.
