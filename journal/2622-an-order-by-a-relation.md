# 2622. An order by a relation

## The problem

"Jobs by their customer's name" needed a copy of the name in each job, kept by a trigger, or all jobs and customers on the device.

## The form

`related("customer").orderBy("customer.name")`, which is `"order": [["customer.name", "asc"]]` on the wire. It means a left join, under the read rules of both tables. A row or a guarded column that the user cannot read is NULL, so the order says nothing that the answer does not.

**The order names a relation that the query shows.** So a cursor has a plain name for each value, a row of the answer is a cursor, and paging and declarations needed no new syntax. `select()` on the relation keeps it small.
A subquery inside the order would have been more general. It lost because a cursor's values would have no names, and the last row of a page would not have them.

The relation must be joined by its whole key, and have no filter, cursor or limit. Then there is one row to read, and the order and the answer agree about it.

## How it runs

The node's operator is the ranked list of [2620](2620-a-node-asserts-a-list.md). Each relation of the order becomes a *lookup*: an `exists` that is always true, and whose row gives the rank. Rules, routes and the way back from a changed row are those of any `exists`.

A list with a limit or a cursor must be asserted, and a node refuses it otherwise. The evidence would be the related row of every candidate: without it, a job that another query has brought would sort as NULL. No earlier client can ask for this order, and an earlier node refuses the name.

With pending writes, a device sorts by the related rows that it has. A write that changes a related row's place makes the answer `partial`, unless the device has all rows that lead to that one.

## What it costs

A list of 20 jobs with 20 customers puts 60 rows on the device, at any size. 900 departures from its top and 450 moves far below cost the node 447,945 rows read at 2,000 jobs, and 502,643 at 20,000 (`internal/ivm/costs_test.go`).

- **Opening reads every matching row and its related row,** and so does each further page. Walking the customers by name and then their jobs would stop early. That is the list turned inside out, which 2620 rejected, and it loses when the filter on jobs is narrow.
- The TypeScript client sorts such a list anew when any row of the related table moves.

## Not built

- **An order by an aggregate** is the same list, with a lookup that gives a total in the place of a row. The node would keep a total for every candidate, where it now keeps nothing for a row outside the window.
- **Expressions** came later ([2820](2820-computed-columns.md)).

## How it is checked

`TestRandomRankings` compares answers with Postgres's left join, and replicas with the reference, under rules and guarded families. `TestHiddenValuesChangeNoOrder` compares what a user hears beside other hidden rows and cells. The TypeScript engine now replays the random cases with their assertions. It had replayed them with the evidence, which for this order does not exist.
