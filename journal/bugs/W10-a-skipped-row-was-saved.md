# W10. An operation that a trigger skipped was reported saved, at times without any check of its rule

**Found by.** The review of b9051ec.

**How it showed.** A `BEFORE` trigger turned a second insert of an item into more of it, and returned NULL. A stranger's insert that left out the owner was saved, and changed the owner's row. An update that a trigger dropped was reported saved too.

**Cause.** The last check of a rule is in `RETURNING`, which runs once for each written row. With no row there was no check, and nothing counted the rows.

**Fix.** Each operation now ends with a statement that looks at what became of it (`internal/write/skipped.go`). If no row was written, the operation passes only if the row with its key passes the rule, and either has the values already or was changed by the trigger.
That keeps soft deletes, merges by key and `suppress_redundant_updates_trigger` working. A skipped insert whose rule could not be tested beforehand is `forbidden`. A delete now locks its row at the first check, as an update does.

**Test.** `TestAnOperationThatATriggerSkipsIsSavedOnlyIfItsRowShowsIt`. One case of `TestPostgresMakesIDsThatLaterOperationsUse` now expects this rejection, where a dropped row used to fail later and by accident.

**Cost.** One more small statement for each operation. A trigger that skips the row and writes only some other row in its place cannot be told from one that refuses, so such a write is now rejected. It needs a mutator.

**What was not done.** Counting the rows that a trigger wrote in any table would tell those apart. It needs a sum over the statistics of all tables before each operation, and an audit row would pass for the effect.

**In mutators.** On the backend, a `tx.insert`, `tx.upsert` or `tx.delete` that a trigger skipped was a success too. They now throw by the same rule (packages/server/test/row-operations.test.ts), and `sql` remains for a trigger that writes only other rows.
That costs a `SELECT` before each update, upsert and delete.

`TestEveryKindOfColumnGoesThroughEveryRowOperation` takes over 60 types through the comparison of values, on partitioned tables with keys of two columns.

**Holes in the first fix.** A skipped insert counted any row that was newer than its transaction's start as its trigger's work. So under a trigger that drops duplicates, an insert that lost a race, or that followed another of
the same write, was still reported saved without effect. Now the row must have been written by this transaction, and since the operation began. That costs each insert one look at its key.
The fix had also refused two things that used to work: an update that a trigger turns into a delete, and a redundant update whose number or time the column rounds to the stored one.
`TestASkippedOperationTakesNoOtherChangeForItsTriggers` has all four. A mutator's skipped insert still passes if that mutator itself wrote the row before.
