# 602. How good the plans are

**The aim** was that on generated schemas a view reads at most three times the rows of the best available plan in 99% of cases. **It is
missed:** 90% of views are within that, and 97% of those without a subquery.

**The test** is `TestPlansAreNearlyAsGoodAsTheBest`, in `internal/ivm/access`. Each schema is a chain of three tables with 24,300 rows, skewed
tenants, people and parents, a state that goes with the order, and in half of the schemas composite keys. Its indexes are drawn at random, and
some are partial, redundant or useless. It gets 40 shapes of query with 5 sets of values each: equalities, lists, ranges, `or`, subqueries two deep
in the query or in a read rule, limits and relations. The node's own indexes are not built, so this is a query's first opening.

The reference shares no code with the planner. It knows the data, and takes the least seeks and rows over every index, driving side and
union, at every depth. It pays nothing to choose, and does not check a driver's rows again, so no real planner can match it. We count each of the
planner's seeks, rows and estimates as one read.

We tuned on schemas 1 to 24. These figures are from the 9,600 views of schemas 101 to 148, which were run only afterwards.

| | before | after |
|---|---|---|
| Reads within three times the best | 87.8% | 89.8% |
| The same, allowing 100 reads more (40 µs) | 94.6% | 95.5% |
| Those two, for queries without a subquery | 94.8%, 98.7% | 96.6%, 99.1% |
| All reads, as a multiple of the best plans' | 13.7 | 1.6 |
| Rows whose changes reach the view: within three times the best routes' | 86.5% | 86.4% |
| The same, allowing 100 rows more | 93.5% | 93.5% |

**What was mended,** in the commit "Have lookups learn which index was best and what judging a row costs, and read nested drivers by their cheapest path".
The figures here are for the 4,800 views that we tuned on.

- A subquery was taken to cost four reads for each row. Without a usable index it costs thousands, and a driver is then far better. A lookup now goes by
  what judging its rows has cost so far, and can change its path while it judges rows that it has already sorted. All reads fell from 32.5 to 19.7
  million. With the first half of that alone they were 28.5 million.
- Every lookup started with the index that looked best without counting. It now starts with the one that counting last chose for its plan: 89.0% to 91.5%.
- A driver with a subquery of its own was read by its equalities alone, so "comments of the issues of archived projects" scanned a range for every issue
  of the tenant. It is now read by its cheapest path: 96.7% to 97.1%, with the allowance.

**What did not help,** beside 91.6% and 19.7 million reads:

| tried | within three times | reads |
|---|---|---|
| Count before every lookup | 86.5% | 20.1 million, and 45% more work with the counting |
| Count after 8 wasted reads, not 32 | 92.1% | 19.5 million |
| Count at once if that last paid off | 92.1% | 19.7 million |
| Never grow more patient after counting in vain | 91.7% | 19.2 million |
| Choose again whenever the work has doubled, even within the estimate | 91.2% | 20.0 million |
| Keep 32 times the rows when a sort has to start again, not 4 | no change | 0.3% fewer |

**What is left.** Over half of the misses are tiny: the best plan reads a handful of rows, and finding that out takes tens. The large ones have three causes.

1. Each row that a driver yields is judged again by a lookup in the subquery's table, which at least doubles the reads, and is a scan if the join has no index.
   The node builds that index after the first such opening. Answering from the driver's rows would end this, but routes and evidence rely on those lookups.
2. There are no statistics for a test that no index serves, so the planner cannot tell whether a scan in order will find its rows soon.
3. A merge of several ranges reads each until it has a row that passes, even far past the point where the others have filled the list.

The routes were only counted. They are broader than the best on purpose, since narrowing takes reads, and a view that is hit in vain too often narrows them later.
