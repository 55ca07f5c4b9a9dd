# H30. A mutator saw a table as empty that a migration had filled and renamed into place

**How it showed.** A migration filled `item_new`, which had been created earlier, and renamed it to `item`. A mutator that had waited for the lock was saved: its delete left the row, and its sum was 0. A partition that was filled and attached did the same.

**Found by.** A tester of the fix of H1.

**Cause.** That fix compared only a table's file with the one that the snapshot knows. The snapshot knew `item_new` with the same file, and none of its rows.

**Fix.** The check also compares the table's name, and whether it is a partition. It no longer looks at indexes: the count of a table's fetched blocks shows a read through any index.
For a read that was rolled back to a savepoint, it also asks for the counts of the table that now has an altered table's name.

**Test.** `packages/server/test/rewrites.test.ts`: eight more cases. Four failed, and the others guard what the check of indexes used to catch.

**Cost.** The check before a commit takes 0.2 ms with a few tables, and 2.6 ms with 3,000. What it still missed was H61.
