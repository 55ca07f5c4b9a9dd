# Totals that differ for each user share their subtotals

Under a rule such as "its project is open, or I am a member", a count of a firm's tasks has another answer for each user. Each therefore had a private aggregate.
It read all the firm's rows when it opened, heard of every change to them, and kept the key of every row that it had counted. One app took 700 KB a client that way, with keys as
1.9 of its 2.4 GB of live heap. A commit of a few thousand rows was repaired hundreds of times, and clients that it did not touch waited 2 s.

[Tollgarth](../examples/tollgarth/README.md) has that shape and its siblings. It is harsher than that app, and the node could not carry it at all.

## The design

An aggregate whose condition depends on the user is divided in two views (`query/compile/subtotals.go`).

The **subtotals** are shared. They evaluate the condition as far as it is the same for everybody, and what is left of it is the row's *class*: nothing for a task of an open project,
"a member of project 7" for one of a private project, "user 42, or a member of project 7" if owners may read their rows too. They keep one total for each class and group.
They follow any subquery that joins to a key, so the time entries of all a project's tasks are of one class. At first that failed for keys that begin with the tenant, because the
query's own tenant had already turned that part of the join into a test.

The **sums** are the user's. They get the subtotals as a personal part gets its parents, decide each class with the user's own tests, and add up. A grant adds up all the subtotals again.
A filter of the subtotals that the user may read spares the view all other changes, as for [personal parts](../internal/ivm/ownjoins.go).

The subtotals are a common view without tokens. So the engine needed no new state: it already knew how to wait for such a view, to keep it at one version with a personal part, and to go back
to private views when it gives up. It gives up at 32,768 subtotals, and never refuses, since a refusal would tell of hidden rows.

"My projects, each with its count" is the commonest such query, and there the list itself is private. The subtotals are then those of all the firm's projects, and "the project is in my list"
becomes part of each task's class.

## No keys

The keys were there because a changed row must be taken out of the total by its *old* verdict, and an operator reads only the new snapshot. But a repair has the changes, old rows included.
So a subquery is now looked up with those changes undone (`ivm/class.go`). The view does not hear of all changes, so this is not the true earlier state. It is enough, because a change that
goes unheard is by definition one that alters no verdict.

That argument fails for a subquery that is routed through the counted row, such as "has the tag bug". If one commit moves the row out of the view's routes and deletes its tag, the view
hears of the row and not of the tag. Those aggregates keep their keys, and so do capped counts, which have only some of their rows. "Not read by me" and "shared with me" are routed by the user's id, and keep none.
Subtotals route "has the tag bug" by the tag alone, for the same effect.

## Options

| | |
|---|---|
| One shared total for each value of the rule's join column | The first plan. Through a grandparent that column is the task, so each user would still look up 50,000 tasks, and have routes for them. Classes reduce those to the private projects. |
| Send the shared part and the user's part as two rows, and add them on the device | It would spare the sums. But the split tells which rows are in open projects, which the user may not be allowed to know, and a ban needs a negative part. Not built. |
| Turn the user's tests into gates, so that sums have no subquery | A gate gives up at 128 values, so a user with many projects would fall back to reading every row. Not built. |
| Remember each subquery's answer for each join value, in the place of keys | Through a grandparent that is as large as the keys. Not built. |
| Make the whole rule a gate: "the projects that I may read" | Tried, in the third column below. Each user's list is another, so the keys go, but the rows are still read and repaired for each. It needs gates of 512 values, and rules that join by the firm too. |

## Measured

Tollgarth at scale 0.5, with 6,667 clients on three node cores and TLS, for 45 s, on a shared machine. Every answer that was compared with SQL was right. Each column is one run, and the gate's had the busiest machine.

| | before | subtotals | the rule as a gate |
|---|--:|--:|--:|
| KB a client | 1,853 | 84 | 434 |
| commit to client, p99, ms | 12,363 | 38 | 19,067 |
| a large change to its last client, at worst, ms | 36,536 | 269 | 55,136 |
| the longest wait beside it, ms | 38,477 | 118 | 41,448 |
| open, p99, ms | over 60,000 | 13 | over 60,000 |
| first load, p99, ms | 38,133 | 28 | 43,425 |
| busy cores | 2.63 | 0.66 | 2.85 |
| misses | 2,917 | 0 | 3,254 |

Three later runs of 60 s had all the changes below, and also [the longer delays under load](2563-longer-delays-under-load.md). They took 83 to 85 KB a client. The commits' p99 was 125 to 131 ms, a large
change reached its last client in 330 to 462 ms, and the opens' p99 was 15 to 17 ms. The longest wait beside a large change was 239, 298 and 406 ms, against a bound of 250. We have not traced that.

## Counts that rest

A list with a count for each row kept over 300 bytes of Go's heap for each, frozen or not. But the row that a count or a sum of integers shows is all its state. So such a total now keeps nothing,
and a repair takes each group that it touches from the view's result (`ivm/resting.go`). Freezing the totals was the first idea, but the views that have many are the busy ones, which stay thawed.

## When not to divide

Subtotals cost more than a private view if each user reads a tiny part of them. So an aggregate is not divided if every row must name the user, or if it asks for the user's own mark or grant on each single row.
If every row needs one of the user's grants, as in "my teams' files", it is divided only under an equality that could be a tenant, and gives up after reading half a million rows.
"Not hidden, or mine" still tries its common view first, since one answer for nearly all users is cheaper than sums for each. The authors of hidden rows then go on to subtotals.

A search or a pattern is never run on hidden rows, because its cost could tell of them. Such an aggregate is not divided either.
