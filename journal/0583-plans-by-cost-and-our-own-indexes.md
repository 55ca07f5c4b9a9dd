# 583. Plans by counts, and indexes that pay for themselves

**The problem.** At `18a7216` the candidate plans of a query raced, but only at its top. A subquery took the index that looked best, and could read hundreds of times too much. And
if the app's schema had no index for a query, nothing helped. Two of our three new workloads, Ledgerwick and Quillnest, never finished loading on that engine.

**The options for choosing a plan.**

1. *Race at every depth.* A subquery runs once for each parent row, and most such runs read two or three rows. A race would cost more than the read. We did not build it, so the only racing that was measured is `18a7216`'s.
2. *Count first.* The copy can tell in a microsecond or two how many rows a range of an index holds, for this query's own constants. That is still too slow to do for every lookup.
3. *Start, and count when it goes badly.* A lookup starts on the index that looks best. When it has wasted about as much as choosing would cost, it counts every path, and takes the cheapest.

**We chose the third** (`9accaf3`). A good first guess costs nothing, and a bad one costs about twice the price of choosing. [602](0602-how-good-the-plans-are.md) measures
the result on generated schemas: 90% of views read within three times the best plan's rows, where we wanted 99%.

**A wrong guess.** We first had the counts leave out, exactly, the rows that had been replaced. That took a quarter of a node's time. A rough count is enough to tell a good path from a bad one.

**Which indexes to build.** We could derive them from the declared queries, or from the traffic. A declaration with six optional filters and three orders suggests 192 indexes, of which users
need a few. So a lookup reports the work that a missing index would have saved, and the node builds the index once those reports add up to the cost of building it.

The price is that **the first users of a query run without its index,** on every node that starts empty. Building the obvious indexes from the declarations, before any client comes, is not done.
