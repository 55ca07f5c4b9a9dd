# 3220. A foreign key proves nothing about a new row

## The problem

A device inserts customer 9, and shows it with its jobs. The node has sent none, since it was not asked. [2840](2840-what-can-refer-to-a-new-row.md) let the device call the empty list `complete` if a validated foreign key leads from jobs to customers.
But rows that are written with triggers off, as by a bulk load or a logical subscriber, can break a key that Postgres still calls valid. A tester showed the wrong answer (NAT20).

## The options

None of the first three was built, so none has a measurement.

| option | why not |
|---|---|
| The tailer looks for orphans when it first notes a key | It misses every later load. Nothing in the catalog or the stream says that a transaction ran with triggers off. |
| A trigger that fires only under `session_replication_role = replica`, and withdraws the key | It puts an object on every table of the app's, misses `DISABLE TRIGGER ALL` without event triggers, and needs a scan of the table to restore the key. |
| Each node keeps a view that counts the orphans of each key | It is exact. But each node would scan every child table at each start, keep an index for each key, and pay a lookup for each changed row, on a path that already misses its target. |
| Trust the key only for `uuid` columns | It guesses from a type that the value is new. |
| **Trust only a temporary id** | |

## The decision

A client relies only on a temporary id, which it has made itself. The references in the schema, and the code that followed them through migrations, are gone.

The cost is availability. While the insert of a row with an id of the app's own is pending, an answer with that row's relations is `partial`. It still shows the row at once. A total that turns on those relations, such as a count under `not exists`, moves when the write is saved.
Tables without foreign keys have always had this, and so has every list that is ordered by a default such as `now()`.

## The test of the kind

Seven other wrong answers came from what a device concluded for one query from the rows of another. The earlier random tests compared each answer with SQL, but seldom had two queries that overlapped just so.
testdata/overlaps.json has 34 queries on four tables, made to overlap, with a guarded family and a claim. Its oracle needs no SQL: an answer that is complete beside pending writes must equal what a new device gets once those are saved.
It fails on the earlier code in both clients within its first hundred rounds. 1,500 further rounds in Go and 900 in TypeScript held.
