# 2500. A large commit is passed on as it comes

**The problem.** Postgres sends a transaction only once it has committed, and every later commit waits behind it. We then added three waits in a row. The tailer decoded the whole
transaction into a file. It put that file in the log. Each node fetched the parts, and only then began to apply them. In a commit of 14,000 wide rows, Postgres took 150 ms, and the tailer and the log another 170.

The file was there for one reason: a commit's version is the end of its commit record, which only the stream's last message gives.

## The floor

Our old floor was `pg_recvlogical` after the job. That also reads the WAL, which a live stream does during the job, so it flattered us. `lab/ceilings bulk` now runs a reader
with the tailer's options and memory *during* each job. It does nothing with the rows, and times the same small commits as the bystander.

## The options

1. **Stream open transactions.** Postgres loses rows that way ([1300](1300-reading-only-committed-transactions.md)). Not built again.
2. **Make the file faster.** It would still keep the nodes idle for as long as Postgres sends. Not built.
3. **Pass each piece on at once, and let nodes fetch.** Fetches share 64 MB a second among all nodes. Fifteen nodes would need over a second for 5 MB each. Not built.
4. **Pass each piece on at once, and broadcast it** like any batch, paced at 500 MB a second for all subscribers together. Chosen.

## Why that is safe

- **A piece needs no exact version.** The stream's first message says where the commit record starts. One past that is above every earlier version, and at most the commit's own. So it compares with any snapshot as the real one does.
- **Only the last piece waits** for the fence, the standbys, and the record of a migration. Nothing is shown before the last piece, so the fence still stands before all that a device sees.
- **No message says that a commit was abandoned.** A tailer that dies could not send one. The next tailer's first batch names the same version before it, and that replaces the parts.
- **Two tailers' parts are never joined,** so only the first broadcasts them. A reader stays with the tailer whose parts it has, even when the second is done sooner.

That last rule had a hole which the file had hidden. Parts used to be of fenced commits only, so their tailer could always finish. Now the tailer of a former primary can begin a commit and never end it, while it goes on answering.
So a reader turns to a tailer that has the whole commit, once its own has given nothing for about a second.

We considered naming each part by a hash of those before it, so that a node could go on from another tailer's part 200. That saves one restart when a tailer dies inside a commit, and needs a new format of the log. Not built.

## Decoding memory

Postgres queues every row before it asks whether that is published, and spills to its disk beyond 64 MB. It does not say how much memory its machine has.
So the stream gets a quarter of `shared_buffers`, up to 2 GB, unless the operator has chosen a value. Aurora's buffers are most of its memory, which shows in `effective_cache_size`, so that bounds it too.

## A packet for each row

Two readers of one job could differ threefold, and we first took that for noise. Postgres flushes each row by itself. Over loopback each then is a packet, and the sender spent 1.1 to 2.5 s of a million rows in the kernel, beside 1 s of its own work.
When the reader's window happens to be full, the kernel joins the rows, and that falls to 0.5 s. We expect a real network to join them by itself, and have not measured one.

| tried, for a million short rows | result |
|---|---|
| pauses of 5 ms, with the kernel's own window | no sure gain, since the window grows |
| `SO_RCVLOWAT` during the pause, to spare wake-ups | half again as slow, since it enlarges the window |
| a window of 64 KiB, and pauses of 10 ms | 1.0 to 1.5 s in place of 2.9 to 4.4 s. But 14,000 rows of 1 KB took 220 to 470 ms in place of 80. |
| a window of 400 KiB, and those pauses only for short rows | chosen |

A fixed window would cap a distant link, so this is done only over loopback. The bare reader has the same socket, or the floor would flatter us again.

## What each change gains

The longest wait of a reader of the log, which has no node's work in it. Three alternating runs of `lab/ceilings bulk` for each row, with Postgres 15, on eight cores of a busy machine.

| change | job | before | after | bare reader, after |
|---|---|--:|--:|--:|
| pieces passed on | 14,000 rows of 1 KB | 147 to 162 ms | 102 to 113 ms | 98 to 133 ms |
| pieces passed on, and 1 GB | a million updates | 6.2 to 6.5 s | 3.6 to 4.2 s | 1.3 to 3.4 s |
| 1 GB in place of 64 MB | five million rows that are not synced | 3.0 to 3.8 s | 0.57 to 0.73 s | 0.60 to 0.74 s |
| the window, at another time | a million updates | 1.4 to 2.1 s | 1.2 to 1.8 s | 1.3 to 1.4 s |
| the same | 14,000 rows of 1 KB | 110 to 181 ms | 79 to 136 ms | 74 to 75 ms |

We did not separate the second row's two changes. The bare reader shows about a second of it for the memory. One further pair for the last row, on a still busier machine, went the other way: 114 and 222 ms.
