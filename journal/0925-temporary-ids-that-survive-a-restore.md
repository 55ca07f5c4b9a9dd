# 925. Temporary ids that survive a restore

Replaced by [2060](2060-the-go-client-keeps-what-postgres-holds.md).

## The problem

A client shows a new row under a temporary id until Postgres has made the real one, and then puts the real id into later writes. A restore can lose the insert, and the sequence then gives that id to another row. So a client that was told of a restore gave up all its real ids.

That rejected good writes. In one black-box run, 381 writes were rejected as `missing_id`, and 255 of them named a row that was still in Postgres under the same id. Their message said that the row "was not saved". The checker passed the run, because it had been changed to expect this.

## The design

An insert and its entry in the ledger are one commit. So a real id is good exactly while the ledger has the write that made it. Each remembered id now keeps that write's client id and number.

| option | result |
|---|---|
| Use only `lost_from`, which `ledger_behind` already carries | Our first plan, and wrong. The client goes on under a new id. A second restore can lose more of the old id's writes while the new id has settled none, and then the client is told nothing. |
| Send with each write the inserts that it relies on, and check them in its transaction | Not built. `realId` would still give wrong answers, every mutator's ticket would change, and an older node would ignore the check. |
| List the former ids in each hello, and ask Postgres | Not built. Every reconnect of such a client would need Postgres. |
| The same, answered from the node's copy of the ledger | Chosen. A node writes only in the history that its copy follows, and closes its sockets when that changes, so the answer holds for the socket's life. An older node gives no answer, and the client gives those ids up, as before. |

The Go client sends a barrier in place of a write that lacks an id, and reports `missing_id` whatever the ledger says. That was safe while ids were given up only together with the client's id. Now a welcome can cast doubt on a write that was sent and saved, if the former id's row has been collected. Such a write is replaced by one that is always rejected, so the ledger tells which of the two ran.

Stored states do not say which write made which id (TypeScript), or which ids a queued write was given (Go). Both are inferred on loading, and every doubt counts as the later write, which can only reject more.

## Evidence and cost

The checker now allows a device to give up a real id only if the recorded history has lost that insert, and requires it to once it has been told. One run with 16 clients, 179 reloads and four restores held. Of 159 writes that used a temporary id from before a restore, 79 were sent with the real id, and 80 were rejected for a lost insert. The old rule rejects all 159. With the clients of ee4c080f against the new nodes, and three restores, the checker reported 108 real ids that were given up needlessly, and nothing else.

A hello lists at most 16 former ids, each of which costs a lookup in the copy. A client that has met no restore sends none. The change added 333 lines and deleted 49, without tests.

A real id is still given up when the ledger cannot speak for it: after `client_expired`, or once the former id's row has been collected.
