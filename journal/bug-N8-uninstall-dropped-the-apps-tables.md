# N8. `levada uninstall` dropped the app's tables

**How it showed.** The app's migrations ran as a role named `levada`. Once the schema `levada` existed, Postgres's default search path put every new table there.
`levada uninstall` then deleted those tables with their rows. A view of the app's that read the ledger went too.

**Cause.** The command ran `DROP SCHEMA levada CASCADE`.

**Fix.** It now drops the objects that Levada's own scripts name, and then the schema, without `CASCADE`. Postgres refuses if anything else would go, and the command prints those objects.
It tries this in a transaction that it rolls back, before it removes the log and the slot, so a refused command has changed nothing.

The first installation also refuses to begin where it would mix with the app: if the schema `levada` already has a table, or if a role named `levada` owns tables and has the default search path.
Both messages give the statement that mends it.

**Tests.** `TestUninstallRemovesNothingWhileTheAppWouldLoseAnObject` and `TestTheSchemaLevadaIsNotMadeWhereItWouldMixWithTheApps`.

**Cost.** An app whose own role is called `levada` must run one `ALTER ROLE` before the first start.
