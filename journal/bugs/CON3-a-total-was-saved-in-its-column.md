# CON3. Saving a row whole wrote a query's total into the column of that name

**Found by.** An independent tester of connectors.

**How it showed.** An edit of an invoice's title changed its amount from 1000 to 70, the sum of its payments.

**Cause.** A related field was left out of a write only if no column had its name.

**Fix.** The row has a mark for such a field, and a write leaves the field out while it is unchanged. That holds for a backend's rows too. A mutator's arguments lose their marks, so passing such a row throws if the column could take the value.

**What failed.** Refusing the name when the query is built is simpler, but would break every program that only reads such a row.

**Tests.** packages/server/test/shadowed.test.ts.

**Cost.** A program that passes such a row to a mutator must leave the field out, or rename it.
