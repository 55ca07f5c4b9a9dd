# W163. A job that keeps changing two schemas holds up a mutator (narrowed)

**How it shows.** A job renames the schema of a table that a mutator uses, during every run of that mutator. Or it grants on that schema and on another that has a table of the same name. The write waits until one run is left alone. No answer is wrong.

**Found by.** The developer who fixed H211. It is the price of that fix.

**Cause.** No lock that a mutator can take holds off `ALTER SCHEMA RENAME`, and a run that has read through the new name may have seen no rows. Two schemas that swapped names and swapped back leave the same trace in the catalogue as a `GRANT` on both.

**Fix, for a `GRANT`.** A schema's name is indexed, so a rename always adds an entry to the indexes of `pg_namespace`, while a `GRANT` adds none as long as the row's page has room.
The check counts those entries, as for [W161](bug-W161-a-new-trigger-or-policy-sees-older-rows.md), and a schema that has exactly one was not renamed. Any other count is treated as before. The test is the last of packages/server/test/repeated-jobs.test.ts. It costs one more subquery in each check.

**What is left.** Renames. Also a run during which so many grants commit that they fill the page, and a run that ends in an error of Postgres's: without its snapshot, nothing keeps the old entry from being removed.

**What failed.** Passing over such a change in a repeated run saved wrong answers ([H211](bug-H211-schemas-that-swapped-names-twice.md)).

**To avoid it,** swap tables and not schemas, or let the job pause for longer than a mutator takes.

**Test of what is left.** `packages/server/test/w163.known.ts`.
