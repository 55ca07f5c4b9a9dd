# 2601. Nothing shows how a query is split

## The problem

A node runs a query as one set of rows or as two, a common part and a personal one. Which it is depends on whether some hidden row mentions the user. So nothing that a client sees may depend on the split.

A returning client's large query is left loading unless the client has most of its rows ([2300](2300-a-slow-link-always-makes-progress.md)). A sample decided that, and it was taken from each part. We suspected a leak, but the twins test had shown none.

## What a better test found

That test runs a case beside a twin with other hidden rows, and compares what the client hears. Its clients reconnected, but almost never with a query that had yet to be answered. It also sorted the rows of each step before comparing them.
A new kind of case has the client come back with another query, and the rows of a first patch or a load are now compared in their order.

| leak | how often, in those cases |
|---|---|
| A query was `loading` in one twin, and `complete` in the other. | first at seed 872 of 1,000 |
| **The same rows came in another order,** since a patch listed them set by set. Nobody had suspected this one, and the last release has it. | three of the first 70 seeds |

## The fix

Whatever a client can observe goes by one order, which follows from each row's table and key alone: that of their hashes under the node's secret seed, and among equal hashes that of the keys. A row's `Key` nearly gives that order, but its last bits count the collisions with other live rows, which may be hidden ones.
A patch's changes are sorted so, and the sample is the first 32 rows of the union.

| option | why not |
|---|---|
| Count the rows that the client has exactly | A fingerprint for each row, under the engine's lock. |
| Always leave such a query loading | A client that closes a list and opens it again while offline would load all of it again. |
| Sort by table and key | It reads every row, and compares bytes. The hash is in the list already, and sorts by radix. |

A patch from one set is in that order already, which one pass finds.

## Which queries are ready together

A longer run found two more, both from time: hidden rows make one of the queries of a message slower than the others.

| seed | what differed | now |
|---|---|---|
| 2234 | A query was answered, and then refused in favour of a smaller one that was ready later. | Only smaller queries of its message can push one out. So it waits unless there is room for each that is not ready to be as large as itself. A user far from the budget never waits. |
| 3088 | Two queries shared a patch's room, so one was called `loading`. | Only a first patch says so, and that waits for all its queries. Later, a load only decides when a query is answered. |

A client still sees in which order its queries are answered, and in which frames their rows come. A query can also still be taken back for a slower one of an *earlier* message ([2201](2201-queries-take-turns-at-the-budget.md)), whose size has no such bound.
Both are time, and only answering strictly in order would end them, at the price that one slow query holds up all of a user's later ones.
