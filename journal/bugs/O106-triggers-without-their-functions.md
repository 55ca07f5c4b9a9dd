# O106. A partial dump has Levada's triggers without their functions

**How it showed.** `pg_restore --single-transaction` of a dump without the schema `levada` restored nothing: schema "levada" does not exist. That takes a synced table with a generated column, or the event triggers and `pg_dump -N levada`.

**Found by.** A tester of the operator's tools.

**Cause.** `pg_dump` takes a table's triggers with the table, and event triggers unless schemas or tables are named. It takes a function only with its schema.

**What failed.** A row trigger that needs no function of Levada's was tried by hand on Postgres 17. Its `WHEN` sent the message, and it named one of Postgres's own trigger functions. A dump by `-t` then restored in one transaction. But each way to send the values broke something:

| the message | what happened |
|---|---|
| The row as JSON | A condition has no settings of its own. Under the app's `extra_float_digits = 0`, a generated value lost a digit. |
| The key and the generated columns | Postgres refused the app's migrations that retyped or dropped them. |
| The whole row in binary | An update of one integer wrote 963 KB of WAL, for a long value beside it. A type with no binary form failed the app's write, since a condition cannot catch an error. |

Postgres has no function of its own that an event trigger could name.

**Why it is open.** A dump by `-t` has a table's triggers and no function at all, so no place for the function helps. Only an extension's event triggers are left out of a dump, and Levada must work where it may install none. Without the row trigger, Postgres before 18 does not send generated columns. A restore that goes on after errors is sound, and the guide now says so. `TestADumpWithoutTheSchemaLevadaNeedsNothingOfIt` is expected to fail.
