# Ids that Postgres makes, values from mutators, and waiting for a commit

**Problem.** Most existing schemas have `serial` or identity keys, and Levada could hardly be used with them. The types demanded an id. A row operation without one was saved, but showed nothing until then, and
nobody learned the new id. A mutator without one threw. An app that kept its own API for some writes could not tell when its replica had them. The answers are in `63d0b69` and `3fc7a4a`.

## Where does the id come from?

| option | outcome |
|---|---|
| Give each client a block of real ids from the sequence, ahead of time. | Not built. Nothing would need translating. But ids would have gaps and no longer follow the order of time, idle clients would use up an `int4`, and a device that has never connected has no block. |
| Temporary ids, translated by the node from a map in the ledger. | Not built. Writes would not wait for each other. But the client must translate too, to show its pending rows and because the ledger forgets, and every backend would have to translate its arguments. |
| **Temporary ids, translated by the client.** | Chosen. A write that uses an id is held back until the insert is settled. Nodes and backends see only real ids. |

The exception is one write that inserts a parent and its children. It goes to Postgres in [one round trip](0050-a-write-in-one-round-trip.md), so the real id passes from one statement to the next in a setting of the transaction. Taking
`nextval` first would have been simpler, but a forbidden write would then use up ids, and a trigger could not change them. Write rules see the real id. It is a small number, so it may not be
put under another table's sequence, just as a literal may not.

Holding back has a price. Fifty threads, each with a reply that is a write of its own, took 604 to 639 ms to settle over loopback. As fifty writes of two rows they took 32 to 36 ms (three alternating runs each, on a busy machine).
Each wait is a round trip and the 10 ms between two patches, so a distant client pays more. We accept that, because a person makes such pairs seconds apart and a long queue arises only offline. The TypeScript client with React is 33.2 KB gzipped with all of this.

## A temporary id is a plain number

A wrapper object would be unmistakable, but it could not stand in a row, a URL or a mutator's arguments, whose types say `number`. Our first thought was negative numbers. Those sort first, so a new row would jump from one end of a list
to the other when it is saved. They are now 16-digit numbers. Apps also draw random ids of that size, so the range alone proves nothing: a number is translated only if it belongs to a write that this client remembers.

A mutator runs again after every patch, in every tab, and must give its rows the same ids each time. In TypeScript each write therefore owns a block of numbers, and an id follows from the block, the table and a count. The Go client is one process, and simply stores the ids with the write.
Rows are matched with the backend's by their count *within a table*, so that a row which only the backend inserts, in an audit table say, shifts nothing. Matching by contents was turned down, because any value that only the backend sets would break it.
If a mutator inserts other rows into one table on the two sides, a temporary id can end up naming the wrong one of them. The documents say so.

## Results travel in the ledger

A write is settled only through the log, so a backend's HTTP answer cannot carry its value: that answer may be lost, or go to a node that the client has left. The result is stored in the ledger's list of rejections, under
the code `saved`, and so is repeated and acknowledged by the mechanism that was there. A column of its own would have been tidier, and would have started a new epoch.

Postgres logs a ledger's row whole at each write, so [a user must not be able to fill it](0532-what-one-user-can-put-in-the-ledger.md). Beyond 64 KiB of results that are not acknowledged, the node closes the socket, and the client's next writes acknowledge them.
An ordinary queue never gets there. Eight writes of 1,000 inserts each reconnected twice.

## Waiting for the app's own commit

| option | outcome |
|---|---|
| The API returns a WAL position, and the client waits for that version. | Not built. A client with nothing new gets no patch, so it needs a new message and new state for each group. The position means nothing after a restore, and every endpoint has to change. |
| **An empty write.** | Chosen. It commits after the API's transaction, and the patch that settles it is at least that new. Tabs, reloads, failovers and migrations need no new code. |

It costs a small commit for each call, and a signed-out client cannot make one.
