# K11. A full budget cuts a grace period short

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it shows.** A client is at `budget.queries` or `budget.user_mib`, counting the queries that it has closed. It opens another, and the oldest closed one is dropped before its grace period is over.

**No fix is possible.** Take a client that never has more than one query open, and within one grace period opens and closes *n* of them, each with other rows, and each within the budget. When it opens the next, a node can do one of three things.

1. Keep all *n* synced. Since the client chooses *n*, nothing then bounds what one user makes the node hold, against promise 40.
2. Refuse the new query, or have it wait for a grace period to end. That is scrolling, which promise 77 says is never refused. [E11](E11-closed-queries-refused-an-open-one.md) was that very bug.
3. Drop a closed query early.

A separate allowance for closed queries would pass `TestAClosedQueryKeepsItsGracePeriodOnAFullBudget` as it is written, but only moves the *n* at which the same choice comes, and doubles what a user may hold.
So Levada does the third, which costs least: the client is told of the drop, shows no row that is not kept current, and loads the query again if it is opened again. The test stays among the known ones.
