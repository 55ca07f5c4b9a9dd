# W15. Writes that Postgres could run were rejected

**Found by.** The review of b9051ec.

**How it showed, and why.** There were four cases.

1. An upsert of an existing row whose key is `GENERATED ALWAYS AS IDENTITY` was `bad_write`. Postgres refuses a statement that could insert into such a column.
2. An upsert that changed nothing failed under `suppress_redundant_updates_trigger`. An `UPDATE` that returned no row was taken for a missing row.
3. An update that brought a generated column within its rule was `forbidden`. The first check used the old generated value.
4. An update of a row that another commit deleted and inserted again was `not_found`, and a delete of it was saved without effect. The lock skips the deleted row, and the snapshot does not show the new one.

**Fix.** 1: the upsert says `OVERRIDING SYSTEM VALUE`, and its check refuses a new row for such a column. 2: the upsert finds its row with a `SELECT`.
3: if the rule reads a generated column whose source changes, the verdict is left to `RETURNING`. 4: if the snapshot shows a row that the lock did not get, the write runs again.

**Tests.** `TestWritesBesideGeneratedColumns`, `TestAnOperationThatATriggerSkipsIsSavedOnlyIfItsRowShowsIt` and `TestAWriteThatMeetsAnotherIsJudgedByTheRowThatThisLeaves`.

**Cost.** In case 3, a constraint that fails was reported as `forbidden`, until [K9](K9-a-constraint-was-told-as-forbidden.md) was mended.

**In mutators.** `tx.upsert` on the backend had case 1 too, and failed on a row that exists unless it was given every `NOT NULL` column. `tx.update` had case 2, and threw "no such row".
The upsert now looks for its row first, and is an `UPDATE` if that is there. The test is packages/server/test/row-operations.test.ts.
