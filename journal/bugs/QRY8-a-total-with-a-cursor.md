# QRY8. A total with a cursor made `loadMore` and writes throw

**Found by.** An independent tester of queries.

**How it showed.** The error was then thrown at each update, and another list showed no further commit.

**Cause.** The plan of a query's own rows dropped an aggregate's order and kept its cursors. Doubts were judged outside the code that confines a failure to its query.

**Fix.** An aggregate is kept whole. A doubt that cannot be judged stands.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** None.
