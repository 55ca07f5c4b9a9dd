# A write waits for its file on a shelf

## The problem

A trial app for technicians needed photos, taken offline. Bytes in a row failed at 600 KB, and a 3 MB photo froze the page for a second before it was rejected.
An app could keep its own queue of files, but could not move a write from there into Levada's queue atomically. A kill between the two steps loses the row, or doubles it.

## The design

`files.add(blob)` returns a random UUID. Any write whose text has that key is taken aside before it enters the queue, and stored on the *shelf*: one record beside the queue.
It is still among the screen's pending writes, so its row shows, `isPending` holds, and its temporary ids and its basis work as for any other.
The transaction that marks the last of its files as uploaded also moves the write to the queue. Tabs read the shelf in the transaction that reads the queue, so the row is shown once at every moment.

| choice | what lost, and why |
|---|---|
| The key in the write's values marks it. | `attach(table, row, file)` would need a twin for `update`, `write` and mutators, and another for several files. |
| The file is stored under the client's key. | Putting the upload's answer into the row helps services that choose their own names. But a repeated upload then makes a second file, and a form that still has the key writes it back. |
| A shelf beside the queue. | In the queue, the write stops all later ones, since ids have no gaps. As a held write it would need a connection to be set aside, and would fill the operator's log. |
| Parts of 384 KiB, one in each transaction. | One `Blob` in IndexedDB is simpler, but a transaction locks all three stores, and SQLite would need the whole file as one text. |
| Numbered records in the store `meta`. | A fourth store needs a new format, which shuts out the open tabs of the last release, and breaks apps' own drivers. Under `writes`, SQLite's copy of the queue would double each file. |

## Two traps in "once"

Postgres knows a stored write by its origin, `LAUNCH.NUMBER`, and remembers only the highest number of each launch. The first plan kept the name that a write got when it was made.
Any later write that passed it would have had it reported as `restored`, and never run.

The second plan gave each waiting write a launch of its own. But the ledger tells copies of a device apart by launches. If a backup and its original both queued that write, the backup would take the ledger's entry for its own, and count its earlier writes as saved.

So a write has two names. Its *run* is that of the tab that queues it. Its *origin* is fixed when it is shelved, and is sent as a retry's is, which Postgres runs once even if later numbers have passed it.
Postgres remembers 64 gaps for each launch, so origins take a new launch after 64 writes. Neither the node nor the SQL changed.

## Which writes wait behind it

Letting all pass is wrong: an edit of the new row is rejected as `not_found`, and a deleted photo comes back. Holding all that touch the same row is wrong too: a job's status would wait for its cover photo.
A later write waits if the order matters: it sets the same column, needs the new row, or deletes the row. A mutator is judged by its arguments and by what its guess did, which cannot see what only the backend does.
A delete that undoes a lone insert cancels it, and calls off its upload.

## Measured

| | |
|---|---|
| 50 MB in Chromium, one run on nine quiet cores: until it is stored; the page's longest pause until the row is saved | 640 ms; 10 ms |
| The client's bundle, gzipped: without the import; with it | 173 bytes more; 7,479 more than that |
| 140 photos and 210 other writes at once, on SQLite and a busy machine | 10 s. Most goes to replaying the pending writes after each change. |

The tests kill a client at each of its transactions in turn. The black-box scene `files` held with seed 3, and caught its planted bug.

## Left

- The shelf is rewritten at each change, which bounds it to 1,000 writes.
- An upload starts again from its first byte, unless the app's function resumes by the key.
- The Go client and the packages for phones have no attachments.
