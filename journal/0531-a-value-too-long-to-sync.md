# 531. A value that is too long to sync

**The problem.** `jsonb` stores the number `1e131071` in a few bytes and prints it as 131,072 digits. A client's write of 81 KB, a list of 9,000 of them, prints as
over 1 GB. Postgres's walsender then failed at that commit on every attempt, so sync stopped for everybody while WAL piled up, and nothing named the row.
A list of 4,000 could be sent, and took the node to 3.7 GB. The commit is "Let no value stop the stream".

## Keeping clients' values small

| bound | what it stops |
|---|---|
| In the node: written-out exponents may add at most the write's own size, plus 4 KiB | The attack, before Postgres allocates anything. A flat bound of 2 MiB was considered, but would still turn a 100-byte message into 2 MiB, past the limits on bytes sent. |
| In the node: an array's cell is at most 8 times its JSON | A `numeric[]` of `1e999`, which the node itself expanded 170-fold while parsing. |
| In Postgres: the rows that one write leaves take at most 16 MiB as text | What the node cannot foresee: the padding of `char(n)`, scales, triggers, and thousands of short updates of one long row. |

## When the app's backend stores one anyway

| option | verdict |
|---|---|
| Skip the row, or send NULL | Clients would hold a wrong row. |
| Stop the stream until the row is mended | The commit stays in the WAL whatever is done to the row, so the stream would never go on. |
| End the epoch at every such value | Every node copies again, and the copy meets the same row. |
| Hide the column and fill it again, as after a migration | **Chosen.** It is the existing mechanism for "the nodes lack this column's values", so no client can get a wrong row, and every other column and table stays live. |

A value over 32 MiB is dropped as its bytes pass, beneath the driver, which would otherwise allocate the whole message. So a long value in an unsynced column now costs
nothing. The fill stops at the row, and records its key and `xmin`; `levada status` reads that. The fill reads the row again only once `xmin` has changed, since each try makes Postgres print up to a gigabyte.

A first copy cannot simply leave the column out, because its schema must be the stream's. It finds the column, marks it in the table's note, and starts again under the schema
that follows. It then leaves the row out of the hidden table, which is right only if no fill can have passed that row. That is why the limit is on each value and not on the row:
the stream omits unchanged TOASTed values, so it does not know a row's length, and the stream, the fill and the copy would disagree.

A value over 1 GB never reaches us, and the error names no table. Only a new slot starts past it, so the tailer ends the epoch. The first copy of the next epoch then hides the column.

## Figures

With values of 0.5 and 1.2 GB, in the stream and in a first copy, the node's peak memory stays under the 400 MiB that the test allows.
One transaction of 100 rows of 30 MB, each just under the limit, arrived in 17 s and left the node with 726 MB of anonymous memory. The tailer's queue was bounded only in pieces, so it
could have held 256 such rows; it is now bounded in bytes too.

## A row of many long values

A limit on each value does not bound a row. Thirty values of 30 MiB in one row were synced, but took the node to 9.8 GB, and a node with less memory would have died at that commit on every start.
Thirty-six are more than Postgres can send, and the next epoch's copy then failed for ever with no remedy in its message. Hiding columns cannot work here, for the reason above: the stream, the fill
and the copy would not agree on which rows are too long. So a row of over 256 MiB ends the epoch, and the copy names the table and waits for the row to be mended. That stops sync for everybody, but no client can cause it.

## What is left

- While a value over 1 GB stays, each change of its row that sends it again ends another epoch. Postgres sends it again unless it is stored out of line.
- The column comes back only after the whole table has been filled, at `--fill-rate`. The log names the column at once, but the status names the row only when the fill reaches it.
