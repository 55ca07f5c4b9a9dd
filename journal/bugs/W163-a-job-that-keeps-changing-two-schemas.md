# W163. A job that keeps changing two schemas held up a mutator

**How it shows.** A job renames the schema of a table that a mutator uses, during every run of that mutator. Or it grants on that schema and on another that has a table of the same name. The write waits until one run is left alone. No answer is wrong.

**Found by.** The developer who fixed H211. It is the price of that fix.

**Cause.** No lock that a mutator can take holds off `ALTER SCHEMA RENAME`, and a run that has read through the new name may have seen no rows. Two schemas that swapped names and swapped back leave the same trace in the catalogue as a `GRANT` on both.

**What failed.** Passing over such a change in a repeated run saved wrong answers ([H211](H211-schemas-that-swapped-names-twice.md)).

Telling a `GRANT` from a rename by the entries of the index of `pg_namespace` was built, and undone (H437). A rename always adds an entry, and a `GRANT` adds none while the row's page has room.
But Levada's slot keeps old rows of the catalogue for about 20 s, so the page was full after some 24 grants, and from then on every run was repeated as before. A tester found that beside a free-running job, the same 78 writes were saved in 10 s with and without it.

**Fix.** We stopped trying to hold off the rename, or to recognize it. It does harm only if the table behind the name has rows that the snapshot cannot see.
So after five lost runs, a mutator locks the tables in question and their namesakes against writers, before its snapshot, and passes over those that it then holds, by their ids.

**Cost.** Writers of those tables wait for that run, within the budget of all table locks. A role that may only read a table cannot take the lock, and waits as before.

**Test.** `packages/server/test/swapped-schemas.test.ts`.
