# The Go client behind five functions

## The problem

Native phone clients are what users of every rival ask for most. A client for each language would repeat 13,000 lines, with their bugs, so the Go client becomes the core of all of them.
But it saved its whole state as one JSON file at each patch and each write, which at 100,000 rows is over 20 MB for a keystroke.

## The interface

It passes JSON, and has one callback, which only says that there is news. The host then fetches a list of events on its own thread. So no host runs its code on a thread of Go's, and a slow host costs nothing: results are made from the latest snapshot when it asks.

- A result is a difference from the last one fetched. A row that has not changed has the very same bytes, so finding the difference takes no comparison of values.
- A handle is a number that is never used again. A call after a close is an error, and no crash.
- A mutator's guess is a list of row operations, stored with the write. A callback into the host would have to run again after each patch, on Go's thread and under the client's lock. The price is that a guess cannot read, or leave an id to Postgres.
- An outcome stays in the store until the host's next fetch, so a kill can repeat it but not hide it.

## Which SQLite

Each ran the same program three times, on a busy machine: 100,000 rows of 150 bytes, through `database/sql`.

| library | adds to a binary | fill | scan | a commit | with a flush |
|---|---|---|---|---|---|
| `mattn/go-sqlite3`, which is the C source | 2.0 MB | 277 to 307 ms | 50 to 61 ms | 18 to 29 µs | 0.3 to 0.4 ms |
| `modernc.org/sqlite` | 4.8 MB | 352 to 383 ms | 44 to 68 ms | 21 to 28 µs | 0.3 to 0.5 ms |
| `ncruces/go-sqlite3` | 5.8 MB | 394 to 397 ms | 41 to 53 ms | 22 to 53 µs | 0.4 to 0.7 ms |

Speed decides nothing, and size does. A C library needs cgo anyway. The first takes 44 s to compile where the others take 15, and the `levada` binary does not link it.

## The state in parts

`core.Delta` turns the same `saved` value that the file has into entries: one for each pending, kept or untold write and each remembered id, and a head for the rest. Restoring ends in the same function for both.
So a new field is stored in both ways without further code.

A pending write is changed in place in a dozen places, and a flag for each would be forgotten one day. Instead a delta encodes each write from a mark on, and compares hashes. Only four loops lower the mark, and a new write at the end of a long queue leaves it alone.
The harness of package `core` checks, in every test, that the deltas add up to the whole state.

**One file, not two.** A separate file for the queue would survive more kinds of damage. But a write must leave the queue in the same commit that brings its rows.
SQLite cannot even empty a table that has a bad page, so the store then copies the entries to a new file and renames that. Damage to the file's header, or to the queue's own pages, is still fatal, and is reported.

**Show, then flush, then send.** A flush takes 0.4 ms here, but a phone's can take many times that. So a commit only appends to SQLite's log, and the socket's writer syncs that log before any frame leaves.
That covers the client's id, the writes and the acknowledgements alike. `strace` shows that order. On a `tmpfs` of 600 KB the 23rd write got `disk_full`, the store opened again with 22, and a logout still worked.

## What the first version got wrong

- **A launch could lose its rows.** A first patch removes what no query of the hello needs, and the client connects before the app has opened its screens. As in the TypeScript client, the last run's queries are now in the hello, and are closed after the first patch.
- **Offline rows of two launches were out of order.** Temporary ids began at a random place in each process. They now go on above the pending ones. The test with kills found that.
- One `group_concat` of all rows was slower than a call for each row: 124 to 161 ms against 50 to 61. Batches of 256 rows are faster than both.
