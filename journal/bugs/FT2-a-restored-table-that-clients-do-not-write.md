# FT2. A restored table that clients do not write

**Found by.** An independent tester of the fixes to restores. `f057d1b2` has it too. It is open.

**How it showed.** `pg_restore --clean` replaced only a table that clients do not write, and the app inserted before `levada resume`. A queued write's foreign key reached the new row by a lost row's id.
The same with an unsynced table is listed under [TP2](TP2-an-early-insert-counted-as-the-dumps.md).

**Cause.** The seal lets such a table be replaced. So `levada.cut_by_dump` takes it for one that has stayed, and counts all that its sequence has given as kept.

**What failed.** Where `levada.reached` says that the table has become another, we judged its rows by the age of its key, as for any restored table. That rejects the write.
But a migration that swaps the table leaves the same record, and `levada resume --migrated` does not clear it. The next plain resume, however much later, then counted every row since that migration as lost, and rejected a good write.

**Left to try.** Keep the former table's highest id when the table becomes another, and compare the new table's rows with it at that moment.

**Tests.** `TestAnInsertAfterTheRestoreOfAReadOnlyTableDoesNotCountAsTheDumps` shows the bug. `TestAResumeDoubtsNoRowThatCameAfterAMigrationHadSwappedItsTable` passes, and failed with the attempt.
