# H164. A newer app's row was rejected for an added column in camel case

**How it showed.** After `ADD page_count`, an app that calls that column `pageCount` was released before its backend. Its mutator's `tx.update("book", row)` was rejected, where one with `page_count` waits for the release (H2).

**Found by.** A tester of the mutators.

**Cause.** The backend reports the field's name, and the node looked for that among Postgres's names.

**Fix.** The backend also lists the columns that it knows. The node lets the write wait if a synced column outside that list differs from the field only in case and underscores. Without the list, a mistaken `fullName` beside a known `full_name` would wait for ever.

**Test.** The second case of `packages/server/test/releases.test.ts`.

**Cost.** The contract has one more optional field.

**A name that is unlike its column's,** such as `pages`, waits because the client tells the column ([W162](W162-a-queued-row-with-a-dropped-column.md)). Waiting whenever the backend lacks any synced column would cover that, but a mistaken field would then block its device until a release that nobody may plan.
