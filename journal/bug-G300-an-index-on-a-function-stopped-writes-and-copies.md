# G300. An index on an SQL function stopped a table's writes, its backfills, and every first copy

**Found by.** A tester.

**How it showed.** A synced table had the usual index on `f_unaccent(name)`, whose body calls `unaccent` without its schema. Every client's write to it was rejected as `bad_write`, its backfills never ended, and a node with an empty folder never became ready.
Postgres 17 refuses such an index, but statistics on that expression, or a partitioned table's check, did much the same there.

**Cause.** To plan any query of a table, Postgres parses the bodies of those functions in the present search path. Since [S8](bug-S8-a-function-in-public-ran-as-levadas-role.md), Levada's has only `pg_catalog`.

**Fix.** A write's look at its tables' columns is now parsed but not planned. `levada.was_there` keeps the app's path, and names the schema of all that it uses.
Copies, backfills and the trigger for generated columns go through `levada.plannable`. Their names are bound in Levada's path, the planner then changes to the app's, and Levada's is back before a row is read.
So a guest's function is still never taken for one that Levada names, and a `regclass` is still printed as the stream prints it.

**Test.** `TestATableWhoseFunctionsNeedTheAppsPathIsWritten` and `TestATableWhoseFunctionsNeedTheAppsPathIsCopiedAndFilled`.

**Cost.** The installed SQL changes. A copy takes one more round trip for each 16 MB. Each changed row of a table with a synced generated column takes a look at the catalog.

**What stays the app's.** The app's function finds what its path holds, as it does when the app plans a query, and the planner runs an immutable call of constants in it as Levada's role.
A copy cannot see a path that only postgresql.conf or the app's own connections set. Then Levada's role must be given that path.
