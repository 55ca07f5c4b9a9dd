# Plain requests, and their keys

## The problem

A service in Python, or an agent, had nothing to call. It needs to read a declared query by name, to follow one, and to write without fear of a repeat.

## Reads

A node sends rows and evidence, and only a client makes answers of them. So **each read runs the Go client's core inside the node,** on an in-memory connection to the node's own gateway. Rules, declarations, budgets, admission and the session rule are then a socket's, with no code of their own.
The core's clock stands still, so it never dials again. Its hello asks for no record, compression or parts.

The other way is to print answers from the engine's views. That needs a third evaluator for assertions, aggregates, junctions and column families, and each new operator would need it too.
While this was built, the language gained computed columns and orders by a total. The first needed one line here, and the second none for its rows or pages.

`go run ./lab/ceilings http -rows 500000 -seconds 8`, on 9 cores of a shared machine, with eight callers and a new user for each request:

| | ms of the node's cores | the same by a new socket, without the client's work | wait, median; p99 |
|---|--:|--:|--:|
| a read of 1 row | 0.80 | 0.61 | 1.5; 24 ms |
| 50 rows | 1.08 | 0.53 | 1.4; 23 ms |
| 10,000 rows | 44 | 13 | 65; 126 ms |
| an event with 50 rows | 0.36 | 0.10 | |
| a write | 1.03 | | 13; 52 ms |

The large read took 58 ms until names and plain strings bypassed `json.Marshal`. In that profile, a third of the time went to JSON, a fifth to choosing and sorting the rows, and a seventh to building the replica.
That work is outside the engine's scheduler, so each user has a pace for it, and the replicas have a bound on their memory.

An event has the whole answer. A difference would be shorter, but every caller would have to apply it, and the point is a caller with no library.

## Writes

| where a key could live | why not |
|---|---|
| A client id made from the key | Each write would be a row of the ledger, which every node keeps in memory. A user has 1,024, so a service with 100 writes a second would keep its keys for ten seconds, and evict its user's devices. |
| A write's origin, as a stored queue has | Runs are kept for ever, so a user may add six a minute. A repeat learns only that it was settled, and not how. |
| The node's memory | It dies with the node. |

So keys have **a table of their own, which is not synced.** The key travels in a write's premise, which already reaches the ledger's claim on every path, also through a mutator's backend. No backend changes.
The claim takes the key in the write's transaction, and the key's row keeps the write's outcome. A repeat uses up its own write id with a copy of that outcome, and so is settled through the log like any write, at a position that has the first.

- A rejection is kept too. Otherwise a caller could hear "rejected", and a late copy of the request could then be saved.
- A whole restore loses a key exactly when it loses the write. After a partial one the two may be from different moments, so a key of another generation answers `restored`. A dump that lacks the key, restored into an empty database, cannot know a repeat; a `_position` from before holds such a write.
- A user who is denied every write could still fill the table with rejections. Hence the bound of 100,000 keys.

A request borrows one of its user's clients on that node, so a user has about as many rows in the ledger as it has had writes at once. Every write gets a key, if need be a random one. So the node can send it again on a new connection, when a borrowed one turns out to be stale.
Keyed writes share no transaction with others, since the shared claim knows nothing of keys. That is the first thing to change if a service needs more writes than single commits give.

## Waiting for a write

A position in the hello would make the gateway wait, but it would also count as a resume, with a record and a join. The request instead waits until the node has that version.
Versions of another epoch or a lost history cannot be compared, so there it makes a barrier, which follows every commit. `_position=now` is that barrier.

## What the checks found

The scene `plain` sends each write to up to three nodes at once, and gives some requests up after 30 ms. With seed 3 it held through nine faults, with 383 writes and 981 answers. With a new key for each try, it breaks `at-most-once`, as it should.
HAProxy's example configuration repeated a request after a timeout, which would run a write without a key twice. It no longer repeats writes.
