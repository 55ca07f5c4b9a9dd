# Postgres holds a write inside its claim

## The problem

A device queues "update book 50" while it is offline. Postgres is restored to a time before book 50, and the sequence gives 50 to another book. The queued write must not reach that book.

The node used to look through a write's values for anything that could be a lost id: integers, digits inside strings, keys that functions compute. For a mutator it listed every number in the arguments, and failed the commit if a row with such an id had been used.
After a partial restore it ran each waiting write again, and looked at the locks to see whether the write had touched a table that might already have it ([1510](1510-run-a-doubted-write-again.md)).
Each refinement left a narrower bug, in both directions: an id inside JSON still reached the new row, and a quantity that happened to equal a lost id had a good write rejected.

## The rule

No value is inspected any more. A write names what its device had seen, as one or more *bases*: a line of deliveries, and a version in it. Postgres records each delivery before it happens, so `levada.has(line, version)` says exactly whether this database has all that.
If it does not, the write is *held*: its id is used up as in a rejection, and the device keeps it for a person to retry or discard.

This entry is about where that question is asked.

| option | verdict |
|---|---|
| The node asks before it runs the write, and remembers the answer for the line. | That was the old place. A restore can come between the answer and the write, so it needs further guards, and each way of running a write must remember to ask. |
| The node asks in a statement of its own, inside the transaction. | Exact for row operations. But a mutator runs in the app's backend, in any language, and each backend would have to change. |
| **The function that claims the write's id asks.** | Chosen. Every write already calls one of two such functions first: alone, in a batch, in a transaction that clients share, or through a backend's `levada.claim`. The bases travel in the opaque ticket. |

A failed claim only ends the transaction. The node then records a rejection, and the function that does so asks again, and puts `held` in the place of any other reason.
So "a write on a lost basis is never rejected" needs no code on the many paths that reject: a malformed write, a missing column and a mutator that is given up all pass through that function. A backend needs no new answer either. It says "done" for a false claim, as it always has.

Writes that share a transaction share one test, of the highest version of each line. If that fails, they run singly. A line of the former kind can have a gap in its versions, so each of its bases is tested.

## Retrying at most once

Each stored write has an origin, and Postgres keeps the highest settled origin of each run of the app. That stops a backup of the device from repeating a write. A held write is settled, so by that rule its retry would be refused.

Giving the retry a new origin fails: the device and its backup can then each retry, and the write is applied twice. So the retry keeps its origin, and a held origin gets a row in `levada.held`. The retry that deletes that row runs.

Postgres never hears of a discard, so the table needs a bound: a user's oldest rows go beyond 10,000. Refusing new rows instead would have let old discards block all later retries. Losing a row is safe, since the retry is then refused, and stays on the device.

## Clients that cannot hold

An earlier client would take `held` for a rejection, and drop the write's contents. For its socket the node rolls the verdict back, and the write waits until the app is upgraded.
The ledger is asked first, so a repeat of a settled write does not wait. The wait is reviewed every 30 s, which keeps 10,000 such devices to about 700 short transactions a second.

When a new generation expires such a client's id, the node asks for its writes again, from the first that neither the client nor the ledger has seen settled. Those writes have bases of the former generation, and so wait.

We first overlooked that the earlier Go client gives no basis to a write made before its first patch, and no origin unless it has storage. If the restore took back the ledger and left the table, that write was applied twice. The earlier TypeScript client adds a basis when its line changes, and was safe.

| option | verdict |
|---|---|
| Never ask for writes again. | Safe, but drops stored writes that an upgraded app could still offer to its user. |
| After the first generation, make every such write wait. | A new client that writes as it starts would then never write again. |
| Give the write the basis of its socket's hello. | The next socket's hello has the new generation. |
| **Mark the id that such a client gets after it has had a patch.** | Chosen. Under that id, a write without a basis runs only in the first generation, as a stored one does. The mark is the signature's key, so no node stores anything. |

A client older still sends no basis. Only its position vouches for its writes, so it is told to upgrade as soon as the node cannot continue from that position.

## Writes that are declared safe

`apply_after_restore` lets a write skip the test of its line, but not of its generation. If such a write fails, it is held and not rejected, since the loss is the likely cause: an edit of a note that the backup lacks would otherwise be told only `not_found`.
