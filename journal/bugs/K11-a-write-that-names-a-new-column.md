# K11. A pending write that named a new column was not shown

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** An app was updated for a migration that its device had not yet heard of. None of a write that named the new column or table was shown until it was saved.

**Cause.** Both clients took an unknown name for a failed guess, and took back the whole write.

**Fix.** A guess leaves out the columns that the replica lacks, and shows the rest. The TypeScript client lays rows of a new table out by the app's schema, so queries of that table show them.
The Go client has no schema of its own, and so knows neither the key nor the types of such a table: it shows the write's other operations, and cannot answer a query of that table at all until it has the new schema.

**Test.** `TestAPendingWriteThatNamesANewColumnIsShown`, and "a pending write is shown although the replica lacks a column and a table that it names" in packages/client/test/migrate.test.ts.

**Cost.** A write with a misspelled column is shown until it is rejected, as any other that will be.
