# O141. Levada installed itself between a backup's definitions and its rows

**How it showed.** A backup was in two files, by `pg_dump --schema-only` and `--data-only`, and was restored under running nodes. The second file failed on a duplicate key. Clients were shown empty tables and told `client_expired`.

**Found by.** A tester of the fix of [O103](O103-a-schema-without-its-rows.md), which caused it.

**Cause.** That fix installs Levada into its own empty tables. A running tailer did so after one quiet second.

**Fix.** A process that has known the database, by running or from its folder, installs nothing while `levada.meta` and every synced table are there but empty. Its log says how to end the wait if no rows are to come.
To wait whenever `levada.meta` is empty lost, since it brings back O103 for a database that has the app's rows.

**Test.** `TestNothingIsInstalledBetweenABackupsDefinitionsAndItsRows`. The restore was also run with the real `pg_dump` and `psql`.

**Cost.** After a test cleaner has emptied every table, running nodes wait until a synced table has a row. A process that starts between the two files and remembers no database cannot tell this one from a new one, and installs. So does a tailer if the app inserts a row meanwhile.
