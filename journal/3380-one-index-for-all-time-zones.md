# 3380. One index for all time zones

## The problem

"The day of `at` in the user's zone" was a different computed column for each zone ([2820](2820-computed-columns.md)). Each got its own index and its own route template.
Four zones filled a table's room for indexes, and 96 its templates. Every other query of the table then scanned it, or woke at every commit.

## The choice

Such a column has a *twin*: the same expression in UTC. No zone is a whole day from UTC, so a moment's bucket in a zone is its bucket in UTC or a neighbour, and the two are NULL in the same rows.

- **Tests.** After the rules have been applied, each test of the column gets the test of the twin that it implies. `day = 5` in Paris adds `twin in (4, 5)`. The planner and the routes ignore the first, and treat the second like any list.
- **Orders.** A scan of the twin's index gathers and sorts rows, and stops once the twin is beyond the reach of the last row kept. It stops within the last twin's rows too, if none of them can have an earlier day. The list's route ends at that reach.
- **A zone's own index.** A list in the order of its years would sort years. So if such lists go on wasting work, the node builds the exact index too, for up to eight zones of a table, in the room that all other indexes leave. An app with a few zones thus ends up as it was.

| option | why it lost |
|---|---|
| a range of the stored `timestamptz` | An index `(at)` cannot give "the day's best 20", so each list would sort its day, or its year. A route has one range, which the order needs too. And a day is not one range where clocks went back over midnight, as in Newfoundland until 2011. |
| more templates and indexes | Each costs every change of the table. |
| an index for each zone, ranked by use | Most zones would scan the table. |

Reads of the copy for one more zone, of 200, on 40,000 events in 200 days. All of them share one index, where each needed its own or read all 40,000.

| query | reads | rows that it needs |
|---|--:|--:|
| a day's best 20 | 48 | 21 |
| a month's best 20 | 48 | 21 |
| a day's count | 406 | 200 |
| 20 in the order of days, after a cursor | 603 | 21 |

A third thing was shared too. A template that over 16 plans use stops asking each whether a change can concern it at all, and each zone is a plan. Plans that would give the same answer now count as one.

A zone is the only parameter that an expression can have. The siblings are other ways to fill the same two budgets, such as a query's optional filters. Both budgets now favour what many use: see [LIM7](bugs/LIM7-zones-used-up-a-tables-routes.md) and [LIM1](bugs/LIM1-zones-took-a-declared-index.md).

## What is left

In a further zone, a list in the order of months reads a month or two for a page. The rows of a month in UTC that belong to its neighbour lie anywhere among the others.

Each zone still has its own plans and views, as its answers differ. A bucket of a bucket, such as `month(day(at))`, has no twin: at the ends of the years 1 and 9999 it can be NULL in only one of the two.

## How it is checked

`TestRandomZones` has the oracle draw only buckets. Its few moments cannot make a scan end early, so `TestRandomListsByDayHaveTheRowsOfASort` uses 200 rows, and made-up zones that jump by up to 26 hours every few days.
