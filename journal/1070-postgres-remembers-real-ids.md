# 1070. Postgres remembers real ids

## The problem

Only the device knew what a temporary id stood for. A device that could delete but not store lost that at a reload, so a later write was rejected as `missing_id` though its row was saved (H961).
To protect a queued child, the client left its parent's result unacknowledged. The ledger holds 64 KiB of those, so a long queue then waited for room (H960). [960](0960-what-a-full-device-cannot-store.md) has both.

## Options

We built only the last, so the others have no numbers.

| option | why not |
|---|---|
| The ledger keeps results that the client marks as unstored | A page that loads later does not know what an earlier one failed to store, and would acknowledge it. A tab that goes on in memory has another client id, and never sees that ledger row. |
| The client asks a node for the ids, and then sends the write | A round trip for each child of a rejected row, a new message that older nodes close the socket for, and more code in a bundle with 3 bytes to spare. |
| Postgres keeps every write's ids, and the node puts them in | Chosen. |

## The design

The transaction that makes ids also writes them to `levada.made`, under the write's block of temporary ids. A client that lacks an id used to send a stand-in, which is always rejected. It now sends the real body inside that stand-in.
The node looks the blocks up among the user's clients, and runs the body if it finds every id. An older node ignores the body, and rejects the stand-in as before. Backends do not change: a mutator's block travels in its ticket.

**Restores.** The row is committed with its insert, so a physical restore keeps both or neither. A dump that is older than the table could leave rows behind, so a row counts only while the ledger has the same number and has reached its write.
**Visibility.** A client can see a commit through the log before a query can, while Postgres waits for a standby. So the insert holds a shared advisory lock on its user, and the lookup takes that lock first.
**Storage.** Every 256th write of a client trims its rows to 1,012, or to 20,000 while it is sending a queue. The rows also go with the client's ledger row. A trim in each insert would read the table, and give serializable mutators of different users a conflict.

This replaced the ids that a draining leader told other tabs, their copy inside stored writes, the parents that a drain left on the device, and the held-back acknowledgement.

## What is left

`realId` and a pending write's guess go by the device alone. After such a reload they lack the id until the write is saved.
