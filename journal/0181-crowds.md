# A third workload, and views that differ only in a range

**Problem.** Two workloads by the same hands prove little. I wrote a third, to throw away: chat with cursors and blocked
users, a feed of up to 800 followed authors, documents behind two levels of access lists, a calendar, a map, and searches by
prefix. It has 21 queries and 3,000 commits a second. I replayed its log through a hub without sockets, and counted for each query.

| query | was | cause | is |
|---|---|---|---|
| `title like 'ab12%'` | 364,445 reads and 71 ms to open | a prefix was no range | 9 reads, 18 µs |
| `name like 'ab%'` in one organization | 957 reads | the same | 4 |
| Quaydesk's `at_stake >= x`, descending | 1,218 reads | the scan began at the NULLs | 49 |
| a box on the map | 208 changes looked at by each view, each second | no equality to route by | 1.0 |
| the top 20 of all posts | 722 | the same | 1.6 |
| a range of prices in a category | 10.5 | routed by the category alone | 0.4 |
| Quaydesk's search of a tenant's articles | 6.5 | routed by the tenant alone | 0.3 |

Before the first was mended a node loaded ten clients a second. Each change is in acc209c, but for the NULLs (cb61e85).

**Options** for the last four, where the cost is views times changes.

1. An interval tree for each route. Edges move with most updates, so it would be rebalanced about as often as it is read.
2. A range beside each route's node. Walking the chain is itself a cache miss for each view, so it would gain a factor of
   about three, and make every node larger.
3. A *crowd*: an array of the views under one hash, each with the first 8 bytes of the least and greatest key that it cares for,
   in two columns. It is still linear, but at about a nanosecond a view. Moving an edge is one store.

I built 3. A view joins a crowd only after eight more futile hits than useful ones, so the many views that are seldom hit pay
nothing. One test in 512 is still made the slow way, or a user could fill a crowd and never be billed for it.

Seven of eight breakages made on purpose were caught within 300 seeds. The other changes no answer.

With all that, the whole lab ran it with 4,000 clients on 2 cores (f88f0ff, one run of 30 s): 0.60 cores, 43 ms from commit to
client at p99, and no violation in 60 states compared with SQL. Ten queries were refused, for a user whose views held over
`user_rows`. On Tallyboard, 339 of 292,000 views joined a crowd in a replay, and the time of its ticks changed by less than the noise.

**Not mended.** A change to a driver costs as much as the driver has rows. "The followers of this person, by name" for someone
with tens of thousands reads them all to open, and walks them all for each new one. Searches by `ilike '%…%'` in a list ordered by time are not helped by crowds,
since every new row is within every edge. Only top-level windows join a crowd.
