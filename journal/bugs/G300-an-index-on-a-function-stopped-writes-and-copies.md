# G300. An index on an SQL function stopped a table's writes, its backfills, and every first copy

**Found by.** A tester.

**How it showed.** A synced table had the usual index on `f_unaccent(name)`, whose body calls `unaccent` without its schema. Every client's write to it was rejected as `bad_write`, its backfills never ended, and a node with an empty folder never became ready.
Postgres 17 refuses such an index, but statistics on that expression, or a partitioned table's check, did much the same there.

**Cause.** To plan any query of a table, Postgres parses the bodies of those functions in the present search path. Since [S8](S8-a-function-in-public-ran-as-levadas-role.md), Levada's has only `pg_catalog`.

**Fix.** A write's look at its tables' columns is now parsed but not planned. `levada.was_there` keeps the app's path, and names the schema of all that it uses.

**Test.** `TestATableWhoseFunctionsNeedTheAppsPathIsWritten`.

**Cost.** The installed SQL changes.

**Still open.** Copies and backfills of such a table fail as they did in the last release. `TestATableWhoseFunctionsNeedTheAppsPathIsCopiedAndFilled` shows it, and `TestATableWhoseFunctionsSetTheirPathIsCopiedAndFilled` that the README's remedy works.

**What failed.** We built a wrapper for the queries of copies, backfills and the trigger for generated columns. Their names were bound in Levada's path, the planner then changed to the app's, and Levada's was back before a row was read.
It copied and filled these tables, but let a guest run SQL as Levada's role, and was undone: see [G400](G400-a-guests-function-ran-while-a-copy-was-planned.md).

**An upgrade can set it off (O501).** A tester added such an index after the nodes had copied, and all was well until an upgrade made them copy again. `levada doctor` had found nothing. The changelog's steps for an upgrade begin with the remedy.

**Narrowed** by [977](../0977-reading-a-table-without-a-plan.md), to generated columns and large backfills.
