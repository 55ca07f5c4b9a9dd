# OP3. A restore in place applied writes twice, in a table that was newer than the dump

**Found by.** An independent tester of restores.

**How it showed.** From 3 to 9 inserts were in the table twice after `pg_restore --clean` and `levada resume`.

**Cause.** The restore left the table and took the ledger back. `levada resume` assumed that a new ledger had come with every table.

**Fix.** `levada resume` finds the tables that are older than the restored schema. If clients write one, or the app has mutators, every client id expires, and no write that was sent is sent again.

**Tests.** `TestAWriteToATableThatTheDumpLacksIsNotAppliedAgain`, and a case of `TestWritesWaitFromARestoreUntilResume`. Three tests had imitated a whole restore by replacing only the ledger, which is this very case. They now replace the written tables too.

**Cost.** In such a restore, the writes that were sent and had no outcome end as `unknown`, also those that only waited. Nothing that is left can tell them apart.
