# N1. An insert that stored nothing was called saved

**Found by.** An independent tester of the project's records. [Entry 950](../0950-trying-the-ledger-and-the-standbys.md) had chosen it.

**How it showed.** A trigger skipped duplicates, and a row that Ann could not read had the key of her insert. Nothing was stored, and her outcome was `saved`.

**Cause.** Beside a hidden row, the node could only say saved or rejected. [Rejecting](G201-a-skipped-insert-tests-a-guess.md) either tests a guess at that row or breaks a trigger that merges.

**Fix.** The write commits as before, and its result has `"skipped": true`, which both clients report as unknown. Like Postgres's `INSERT 0 0`, it is the same whether or not the trigger changed the row.
A client of the last release ignores the field, and says saved as it did. Ids that the rest of the write made stay usable. A row that the trigger itself inserts, as into a child table, is still saved.

By the code, an upsert that meets a hidden row is `forbidden`, and a mutator's skipped insert fails unless the row has its values or the trigger changed it. Neither was changed.

**Tests.** internal/write/skipped_test.go, packages/client/test/skipped.test.ts and `TestASkippedInsertIsUnknownEvenIfThatIsToldAfterACrash`.

**Cost.** An insert that a trigger merges into a stored row now runs twice, and the second run needs the tables of the read rule.

**What is left.** A merge whose result fails the rule for inserts stayed `forbidden`, until [G201](G201-a-skipped-insert-tests-a-guess.md) was fixed.
