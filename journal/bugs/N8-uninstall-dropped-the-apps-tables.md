# N8. `levada uninstall` dropped the app's tables

**Found by.** The review of b9051ec.

**How it showed.** The app's migrations ran as a role named `levada`. Once the schema `levada` existed, Postgres's default search path put every new table there.
`levada uninstall` then deleted those tables with their rows. A view of the app's that read the ledger went too.

**Cause.** The command ran `DROP SCHEMA levada CASCADE`.

**Fix.** It now drops the objects that Levada's own scripts name, and then the schema, without `CASCADE`. Postgres refuses if anything else would go, and the command prints those objects.
It tries this in a transaction that it rolls back, before it removes the log and the slot, so a refused command has changed nothing.

The first installation also refuses to begin where it would mix with the app: if the schema `levada` already has a table, or if a role named `levada` owns tables and has the default search path.
Both messages give the statement that mends it.

**Tests.** `TestUninstallRemovesNothingWhileTheAppWouldLoseAnObject` and `TestTheSchemaLevadaIsNotMadeWhereItWouldMixWithTheApps`.

**Cost.** An app whose own role is called `levada` must run one `ALTER ROLE` before the first start.

**A hole in that fix.** The command took every name that followed `levada.` in the scripts, whatever it named. So it still dropped an app's table called `note` or `report`, since Levada has functions of those names.
It now takes only what the scripts declare, and each name only for its own kind of object. The first test has three more cases, and failed at the table `note` before.
A function of the app's that had the name of one of Levada's, with other arguments, was still dropped (U51). Where two functions have one name the command now leaves both, so Postgres refuses. The first test has that case too.
