# C60. Too many queries at once stopped the client

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** With 4,500 queries open, a client was stopped with "a hello may open at most 4000 queries", and its writes waited. On a live socket, some more were answered with `slow`, and the next hello stopped it.
A hello of over 16 MiB of queries did the same. Promise 10 says that a query is refused alone.

**Cause.** A node bounds a hello, and the refusals that it has yet to send, at four times the budget of queries. The clients knew of no such bound.

**Fix.** Both clients keep at most 3,000 queries on a socket that have no answer, and at most 8 MiB of queries in a hello. They send the rest as answers come. A node allows those 3,000 whatever its budget is.

**Test.** `TestQueriesFarOverTheBudgetAreRefusedAlone`, and packages/client/test/many.test.ts.

**Cost.** Under a budget of less than 1,000 queries, a client can make a node hold more refusals than before: as many as under the default.
