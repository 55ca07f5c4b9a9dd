# H61. Some reads of a mutator still saw a migrated table as empty

**How it showed.** As H1 did: a migration committed after the mutator's snapshot, the mutator saw no rows, and its write was saved. It took one of these:

- A deferred trigger was the first to read the rewritten table. It runs inside `COMMIT`, which was after the check.
- The read was rolled back to a savepoint, and the table that took the old one's name was partitioned. No lock is left, and only the partitions have counts of scans.
- The migration filled a table that was there before, and pointed a view at it. Nothing of that table had changed in the catalogue.

**Found by.** The developers who fixed H1 and H30. The developer who fixed it found the same with a function that is replaced, a view that takes a table's name, a column that is filled and renamed into another's place,
and a partition that is dropped once its rows have moved. A mutator that needed the row was wrongly rejected in these cases, and also when two schemas swapped names.

**Cause.** Postgres goes by its latest catalogue, and shows the snapshot's rows. The check knew only three ways in which the two can part (a table's file, its name, and being a partition), and it ran too early.

**Fix.** In `packages/server/src/rewrites.ts`:

- The check asks one question of the catalogue: has a transaction that has committed replaced a row which the snapshot sees? It asks that for relations, their schemas, columns, rules and partitions, and for functions.
- It runs inside `COMMIT`, after the deferred triggers, as the query of a cursor `WITH HOLD`. If it finds something, a cast fails on a text that lists it, and that undoes the transaction.
- Views, partitioned tables and functions have no counts of scans, and a savepoint can take their locks away. So a change of any of them repeats the run, but only once for each name. That let a migration of many names starve mutators, so H161 has bounded the repeats too.
- A mutator's refusal gets the same check, since its snapshot is still there. After an error of Postgres's the snapshot is gone, and the older check by `xmin` now covers the same objects.

**What lost.** Repeating the run when any table at all has a new file is simpler, but a job that truncates a table would then stop, or be held up by, mutators that never touch it.
`SET CONSTRAINTS ALL IMMEDIATE` before the check changes what a trigger does that relies on deferred keys.

**Test.** `packages/server/test/redefinitions.test.ts` runs eight migrations against six kinds of read.

**Cost.** No more round trips. With a few tables, a tester measured that Postgres's CPU time for a trivial mutator rose from about 2.2 to 4 ms. With 3,000 tables and as many functions, a mutator took 7 to 13 ms longer on a busy machine, and one that Postgres refuses 25 to 40 ms.
A mutator that is running when any view or function is replaced runs twice, as does one that Postgres refuses after it has read a partitioned table. Each repeat for a migration leaves an error in Postgres's log, which says what it is.
A pooler that pins a connection for a cursor does so now; PgBouncer does not need to, since one message commits and closes it.

**What is not covered.** A function that is replaced during a run that is already a repeat ([W160](W160-a-function-replaced-during-the-last-run.md)), and new triggers and policies ([W161](W161-a-new-trigger-or-policy-sees-older-rows.md)).
