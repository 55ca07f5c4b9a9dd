# W160. A function that is replaced during a mutator's repeated run can show it no rows (narrowed)

**How it showed.** As H61 did: a migration fills a table that was there before and points a function at it, after the mutator's snapshot. The mutator calls the function, sees no rows, and is saved, or wrongly rejected. It takes one of these:

- The run is already a repeat for a change of that same function.
- The mutator has already been repeated twice for changes of unproven use. During a migration that replaces one function after another, that is true of most mutators.

A view that is pointed elsewhere, or a partition that is dropped, is missed in the same runs if no lock proves the use: the read was rolled back to a savepoint, or the mutator took an `ACCESS EXCLUSIVE` lock on it.
So is a view in a run that ends in an error of Postgres's, and a table under a new name that the mutator locks in that mode. Other tables and views are checked in every run.

**Found by.** The developers who fixed H61 and H161.

**Cause.** Postgres keeps no record of the functions that a transaction has called, unless a superuser sets `track_functions`, and no lock holds off `CREATE OR REPLACE FUNCTION`. So the check cannot tell this migration from one that is no concern of the mutator's.

**What failed.** One repeat for each name, with no bound on their number, closes the second case. It held up every mutator for as long as such a migration ran (H161).

**Fix** (`unexcused` in packages/server/src/rewrites.ts). Each repeated run notes the tables that it has locked or scanned. A function that was pointed at another table leads the next run to a table that no earlier run used, and then no change is excused.
A migration that is no concern of the mutator's leaves its tables the same, so it still costs two runs at most. The test is packages/server/test/attachments.test.ts.

**Cost.** A mutator that uses other tables in each run can be repeated three times and not twice ([H431](H431-a-dropped-trigger-repeated-mutators.md)).

**What is left.** The new definition reads new rows of a table that an earlier run has used too, in any of its partitions. Or the mutator has already been repeated three times.

**What is left to try.** Where `track_functions` is `all`, `pg_stat_get_xact_function_calls` proves a use, except of an SQL function that was inlined.

**To avoid it,** fill the table in one migration, and replace the function in a later one, once the mutators that were running have ended. Or set `isolation: "read committed"`.

**Test of what is left.** `packages/server/test/w160.known.ts`.
