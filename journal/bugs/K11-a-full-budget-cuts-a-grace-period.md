# K11. A full budget cuts a grace period short

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it shows.** A client is at `budget.queries` or `budget.user_mib`, counting the queries that it has closed. It opens another, and the oldest closed one is dropped before its grace period is over.

**Some limit must remain.** Take a client that never has more than one query open, and within one grace period opens and closes *n* of them, each with other rows, and each within the budget. When it opens the next, a node can do one of three things.

1. Keep all *n* synced. Since the client chooses *n*, nothing then bounds what one user makes the node hold, against promise 40.
2. Refuse the new query, or have it wait for a grace period to end. That is scrolling, which promise 77 says is never refused. [E11](E11-closed-queries-refused-an-open-one.md) was that very bug.
3. Drop a closed query early.

At some *n* Levada does the third, which costs least: the client is told of the drop, shows no row that is not kept current, and loads the query again if it is opened again.

**The fix.** What was wrong is that *n* was zero for a client which kept to its budget of open queries. `budget.queries` now counts only those, and closed queries have room for 1,000 more.
We had feared that this doubles what a user may hold. It does not, since `budget.user_mib` still counts both kinds. That limit and the 1,000 are in docs/limits.md, and promise 12 names them.
