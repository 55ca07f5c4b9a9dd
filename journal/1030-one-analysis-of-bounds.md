# 1030. One analysis of a query's bounds

**The problem.** Bulkhaven and Grantham missed the one-second promise with no fault. Three of their nine causes had one root: a page's cursor was not sought, a box was routed by
neither side, and a route took in NULLs that its query left out. Scans, routes and partial indexes each worked out for themselves where a query's rows can lie, and each knew other cases.

## Counting first

[681](0681-plans-that-go-by-progress.md) compares the planner with the best plan, but its queries vary only in how tables are joined. None has a NULL or a cursor.
So `internal/ivm/access/bounded_test.go` draws 2,400 views of one table. They have equalities, lists, NULLs at either end, orders of up to four columns, cursors, ends of pages,
boxes, prefixes, `!=`, `not in`, `or`, counts, and relations with limits. Only 40% get an index that suits them, and some of those are partial.
The reference shares no code with the planner. For each index or route, it asks of each row whether the columns known there rule that row out.

The test is beside the planner, and not among the random cases of `lab/oracle`, whose tables have too few rows for a count to mean anything.

| the worst shapes that it found | before | the best |
|---|--:|--:|
| a cursor over an order with a fixed column, in any place | 3,128 to 9,003 reads | 6 to 52 |
| a route for an order that starts with a fixed column | 7,000 hits | 3 |
| a route with both a bound and a cursor, of which the later test replaced the earlier | 7,027 and 8,997 hits | 0 and 5 |
| a route for a cursor and an end, of which only the first column counted | 8,461 hits | 3 |

The last two were not among the nine causes. From the code, we also found that no index served `nulls last` on a column without NULLs, nor `!=` or `not in`.

## The design

The obvious fix was to drop fixed columns from orders and cursors, and to cut a cursor that has another value there. That covers `after`, but not a column that is fixed only within one range of an `in` list.
Nor does it cover `through`, or the `a < x or (a = x and id < y)` of an app that pages by hand. We did not build it.

`bounds.go` answers one question instead: *which values of this column may pass, if those columns have these values?* The answer is a few ranges. `and` intersects them, and `or` unites them.
A range of keys starts with the least value that may pass in the first column, then the least that may pass beside that one in the second, and so on. A fixed column is one more known value.
A scan knows the values of its prefix, a route those of its equalities, and a partial index asks whether the ranges lie within its own.

| 2,400 views | before | after |
|---|--:|--:|
| reads within three times the best and 100 more | 89.2% | **99.8%** |
| all reads; the reference has 3.51 million | 4.22 million | 3.51 |
| hits within three times the best and 100 more | 60.3% | **87.4%** |
| all hits; the reference has 1.09 million | 4.09 million | 1.94 |

The reference may route by any one column. If it too may use only the order, or a column with two bounds, 98.2% are within the bound. The rest are tests such as `!=`, which must be run on each hit.

## Which range routes a view

- **Lost, on paper: a rule for each shape.** "Two bounds beat the order" is right for a box that is never full. It is wrong for the top 20 of this month, which would hear of the whole month.
- **Lost, on paper: a box in each route.** It costs every view memory, and an index of intervals can still use only one side.
- **Chosen: each view picks an axis when it is hydrated.** If its access path was bounded by a column, that is the axis: the planner has just compared them by counting.
  Otherwise a full list takes its order, and any other a range. A view that is often hit in vain picks again. Each axis is a template, so a shape has at most three.

| real traffic, about 20 s | before | after |
|---|--:|--:|
| Bulkhaven at scale 0.25: work for a page of `ladder` | 1,383 | 38 |
| … hits of `nearby` that reached the filter | 191,550 | 28,499 |
| Grantham at scale 0.1: hits of the common `to_settle` | 131,446 | 538 |
| … vain repairs of all views | 61,257 | 1,092 |

The later runs also have the registry's merged ticks. The other nine examples read within 2% of what they did: they have none of these cliffs.

## What else the counts showed

- **A wrong answer.** Under a rule with a subquery, a test with a value of over 256 bytes waits until the rule has passed the row. The planner still took its column for fixed, and read an index without it "in order".
  A row with a greater value then hid all that followed. Now only the tests that a lookup runs itself count for an order. We found it by asking what the analysis may assume.
- **Long ties.** For `votes desc`, an index on `votes` has the keys of equal rows the wrong way round, so a page sorts all rows with no vote. The advisor took that index for good enough. It no longer does once a sort of ties has overflowed.
- **No index for a range beside an order.** The advisor only ever asked for the order's. If that exists and rows are still wasted, it now asks for the range's.
- **A late switch.** A lookup reviewed its path each time its work had grown by a third, so one test read 6,257 rows where it had read 5,488, by the luck of that rhythm. Reviewing all long scans more often
  made joins worse (99.0% within three times the best, from 99.2%). So only scans without a subquery do.

## Left

A route's point is the first 8 bytes of a sort key. An order of texts that all start alike, such as URLs, thus has no useful range. Relations have none at all.
