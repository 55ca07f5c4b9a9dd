# FX2. A new table's sequence was moved to its computed key

**Found by.** An independent tester of the fixes.

**How it showed.** As [FR2](FR2-a-sequence-was-moved-to-a-computed-key.md), for a table that was added or renamed, or got its default, while the node ran. A restore moved the sequence to 202700062, and 9 of the next 10 inserts failed.

**Cause.** A mark learns that its column is computed only when the node catches up. Until then it takes the keys for the sequence's values.

**Fix** (internal/pg/sequences). Before it moves any sequence, a node asks the catalog, and drops such marks.

**Test.** `TestANewTablesSequenceIsNotMovedToItsComputedKey`.

**Cost.** One more query of the catalog after a restore. Such a column's lost keys can be given again, also if they happen to equal the sequence's values. That is [FV1](FV1-a-computed-key-is-given-again.md).
If the backup is from before the default became computed, its catalog shows a plain column, whose sequence still leaps. Inserts fail once that migration is run again. That is [FX5](FX5-a-lost-migrations-computed-key.md).
