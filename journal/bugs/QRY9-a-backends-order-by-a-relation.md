# QRY9. A mutator that acts as its user read a list in another order

**Found by.** An independent tester of queries.

**How it showed.** With an order by two columns of one relation, of which one is hidden, `tx.read` gave other rows than the user's query.

**Cause.** The backend made a subquery for each column, under that column's rule alone.

**Fix.** All columns of a relation in the order share one source, and so one test of what the user may read.

**Tests.** packages/server/test/safe.test.ts, "a read has the rows and columns of the user's own query".

**Cost.** None.
