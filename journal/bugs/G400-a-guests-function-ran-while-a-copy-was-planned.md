# G400. A guest's function ran as Levada's role while a copy was planned

**Found by.** A tester, who attacked the fix of [G300](G300-an-index-on-a-function-stopped-writes-and-copies.md). No release had it.

**How it showed.** A read-only table had an index on `norm(varchar)`, whose body calls `lower`. A role that could only create objects in `public` made a `lower(varchar)` there. Its code then ran as Levada's role in every copy and backfill, and could read Levada's secret.

**Cause.** That fix planned those queries in a guess at the app's search path, by default `"$user", public`. The planner parses the body of `norm` in that path, and runs any immutable call of constants that it meets.

**Fix.** That part of the fix is undone, so copies, backfills and the trigger for generated columns are again planned with only `pg_catalog`. The part for writes stays, since a write runs the app's code in the app's path anyway.
We did not build the alternatives. To use the app's path only after Levada's has failed leaves the hole open for every table that needs it. To use only schemas in which no guest may create misses what a guest made while it still could.

This also mends G401: the wrapper had changed the text of a copy, which `TestTallyboardThroughFaultsOfNodesAndPostgres` then took for a forbidden read. It also took for reads the `LOCK TABLE` statements with which a new epoch now begins (O307). It now lets exactly those pass, and only in a run whose faults end an epoch.

**Test.** `TestNoCopyOrBackfillIsPlannedWithAGuestsFunction`.

**Cost.** G300 is open again for copies and backfills. It stops sync loudly, and one statement mends it.
