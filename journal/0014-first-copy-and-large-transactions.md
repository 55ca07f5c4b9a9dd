# The first copy, and large transactions

Replaced by [1140](1140-a-first-copy-is-a-draft-and-a-repair.md), as to the first copy.

All numbers are from a 32-core machine that others kept busy, with Postgres 15 on loopback.

**First copy.** Only making a slot ties a snapshot to a position, so a copy makes a temporary one and drops it as soon as its
workers have the snapshot. Each worker runs binary `COPY` over 16 MiB of pages at a time, which needs no knowledge of keys. The
stream uses the same binary formats, so one function makes cells for both.

Tallyboard's 50 million rows, from a memory file system into a sink that drops them (cc3468f):

| workers | time | rows a second | our CPU for a row | allocated in all |
|---|---|---|---|---|
| 2 | 13.8 s | 3.6 million | 0.38 µs | 1.0 MB |
| 8 | 4.2 s | 12 million | 0.50 µs | 1.6 MB |

Nothing else was tried, since that is far inside the ten minutes allowed.

`TRUNCATE` and rewrites ignore snapshots: a table truncated between the snapshot and the lock looks empty. So once locked, each
table's file is compared with the one that the snapshot knows. `COPY` also prints enum labels by the latest catalog, so the
epoch is checked again at the end.

**Large transactions.** The stream gives a commit's end position last. Pieces could be delivered at once without it, or wait on
disk for it. They wait: each piece then has its version, the wait for the standby covers it, and a migration later in the same
transaction, or a cut stream, leaves nothing to undo. The price is that nodes cannot start on the first piece while Postgres
decodes the last.

Postgres sends each row in a packet of its own, and reading them was 70% of the tailer's CPU. Pausing 0.5 ms on an empty
socket, only inside a large transaction, took a million rows from 4.3 and 5.1 s to 3.6 s twice (2480819). The guess was
that CPU would fall to a fraction. It fell from about 4 s to 3.3 s, because Go's poller still wakes for each packet.

Small commits drain at 42,000 to 78,000 a second, for 20 to 32 µs of our CPU each, most of it in system calls.
