# QRY1. A query that is ordered by a hidden column passed for having every row

**Found by.** An independent tester of queries.

**How it showed.** Beside `orderBy("salary")`, one pending delete made other lists and totals wrong and `complete`, in both clients.

**Cause.** A complete query was taken to have all rows that pass its filters. But one that uses a guarded family has only those in which the user may read it.

**Fix.** A query covers another only if it uses no guarded family that the other does not. The same mistake was in TypeScript's plan of a query's own rows, which dropped its relations and so the families of their joins.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** Such answers are `partial` until the write is saved.
