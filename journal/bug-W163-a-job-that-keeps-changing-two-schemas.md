# W163. A job that keeps changing two schemas holds up a mutator (open)

**How it shows.** A job renames the schema of a table that a mutator uses, during every run of that mutator. Or it grants on that schema and on another that has a table of the same name. The write waits until one run is left alone. No answer is wrong.

**Found by.** The developer who fixed H211. It is the price of that fix.

**Cause.** No lock that a mutator can take holds off `ALTER SCHEMA RENAME`, and a run that has read through the new name may have seen no rows. Two schemas that swapped names and swapped back leave the same trace in the catalogue as a `GRANT` on both.

**What failed.** Passing over such a change in a repeated run saved wrong answers ([H211](bug-H211-schemas-that-swapped-names-twice.md)).

**To avoid it,** swap tables and not schemas, or let the job pause for longer than a mutator takes.

**Test.** `packages/server/test/w163.known.ts`.
