# O106. A partial dump has Levada's triggers without their functions

**How it showed.** `pg_restore --single-transaction` of a dump without the schema `levada` restored nothing: schema "levada" does not exist. That takes a synced table with a generated column, or the event triggers and `pg_dump -N levada`.

**Found by.** A tester of the operator's tools.

**Cause.** `pg_dump` takes a table's triggers with the table, and event triggers unless schemas or tables are named. It takes a function only with its schema.

**Why it is open.** Nothing was built. A dump by `-t` has a table's triggers and no function at all, so no place for the function helps. Only an extension's event triggers are left out of a dump, and Levada must work where it may install none. Without the row trigger, Postgres before 18 does not send generated columns. A restore that goes on after errors is sound, and the guide now says so. `TestADumpWithoutTheSchemaLevadaNeedsNothingOfIt` is expected to fail.
