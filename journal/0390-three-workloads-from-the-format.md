# Three workloads, written from the format alone

**Problem.** Others will run workloads that we have not seen. I wrote three to throw away, around what the format allows and ours use least.

- *Wardline*, a hospital: rules through four tables, lists that gather the children of many parents, keys of long texts and of `char(7)`, rows of 76 columns, notes of 50 KB, and transactions of 6,000 rows.
- *Haulage*, a freight exchange: rows that two parties may read, organizations of very different sizes, a board with five filters, searches by prefix, keys of `bytea` and `numeric`.
- *Curio*, a forum: unusual indexes, triggers, cascades, joins between different types, a tree four levels deep, lists of 400 values.

No answer was wrong. Two other things were.

## The checker cried wolf

Wardline's first run had 3,368 violations, all false. The checker names a row by its key as text, and a `char(n)` has its padding in Postgres but not in a replica (8d6e848).
Any workload with a short code as a key would have failed its check.

## Honest queries were refused

Curio's "replies to my replies" was refused for every client, after reading the whole table. It has an index on `parent_id` *where that is not null*, as a careful author writes it.
We asked only whether the query's own tests imply an index's predicate. Here it is the driver that does, since it never seeks a NULL (3d6bb27).

That is a class: a query that Postgres answers at once, and that we answer by reading or holding a table. I went through the planner for more, and found three (0581466).

| query | index | now |
|---|---|---|
| public, or mine | partial, on the public rows | each branch of an `or` has the partial indexes that it implies, as part of the shape |
| overdue, or mine | on the due date | and its own ranges |
| whose author is in team 7 | none on the small table of people | a last resort: a driver that reads that table, tried once the others have read 16,384 rows |

`TestQueriesFindTheIndexesThatPostgresWould` has them all, and each of the three was refused before. The random test now draws partial indexes from branches too. Ignoring a branch's predicate, or a NULL, fails it
within six seconds.

**Still refused on a large table:** what Postgres finds by an index on an expression or by trigrams, and a partial index that only a branch within a branch implies.

**Curio is also too much for us.** Every client has a list of the latest threads of all courses, under its own rule. With 5,000 clients and 540 commits a second that made up to 268,000 deliveries a second,
the node fell 2 s behind and turned arrivals away, and the lab was short of cores too. That run measures nothing.
