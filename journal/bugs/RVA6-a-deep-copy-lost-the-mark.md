# RVA6. A deep copy of a row still saved a total in its column

**Found by.** An independent tester of the fix of CON3.

**How it showed.** After `structuredClone`, saving the row changed an amount from 1000 to 70.

**Cause.** The mark that tells a query's field from the column is a symbol, which no deep copy keeps.

**Fix.** The client remembers such values with their rows' keys, and refuses a write that has one without its mark. That replaces the test of marks in a mutator's arguments.

**Tests.** packages/server/test/shadowed.test.ts.

**Cost.** An app that means to set the column to just that total is refused too, until it renames the field. Up to 100,000 numbers are kept for each such field.
