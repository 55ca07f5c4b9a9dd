# How a node gets a copy, and when it may serve

**Problem.** Twenty empty nodes must not make twenty copies from Postgres, there is no master to tell them so, and a node
that gives a checkpoint must keep its own clients within their bounds.

**Choice.** A node asks on a NATS subject who has the epoch. Only nodes that have caught up answer, so nobody is given a
copy that the log cannot continue. If none does, it tries an advisory lock in Postgres, asks once more with more patience,
and copies. It keeps the lock until it has caught up and answers in turn; releasing it sooner would let the next node copy
too. The lock is not in NATS's key-value store, because a wiped log is just when every node might need it.

At first that last question waited one second. On two starved cores the test with 100 nodes once made a second copy from
Postgres, because no source answered in time. Now late answers count, silence counts only while the server answers a ping,
and a node that has seen an offer or a held lock asks for 10 s. That is still patience, not proof: a cluster frozen for
longer can make a needless copy, though never two at once.

A source serves one node at a time, at 100 MiB a second. Serving several at a share of that would finish them all late;
this way the first is soon a source itself, and their number doubles with each round. A source that fails twice is passed
over, so a wrong `--peer-advertise` costs a copy from Postgres and not a node that never starts.

Tallyboard at scale 1 (50 million rows, a copy of 5.0 GB) under 3,000 commits a second, with no clients, once each, on
a shared machine of 32 cores, with every disk in memory:

| | until it may serve |
|---|---|
| empty, from Postgres | 61 s: 13 s of rows, 42 s of indexes, 5 s of log |
| empty, from another node | 58 s: 52 s of transfer, 6 s of log |
| killed, from its own disk | 1.3 s |

While it gave the checkpoint, the source's time from the last commit of a tick to that tick was 7.5 to 9.1 ms at p99,
against 7.1 to 8.5 ms before, and it used about 0.1 core more. Real disks will be less kind. In the same run all three log
servers were killed and wiped, and started 3 s later: ticks stopped for 4.0 s, and no node needed a new copy.
In a test, 100 empty followers that start at once make one copy from Postgres and 99 checkpoints.

The log is not pinned for a copy under way. Its retention is two hours of this load, and a copy that outlasts it is a gap.

**Caught up** means having applied a commit at or past the position that Postgres reported when asked, in a round that took
under a second, or that gained nothing on the round before. "Nothing more in the log" would be true also when the tailer is
an hour behind or dead. Waiting for a commit also means that a snapshot's position, which is none, is never served, and
that nothing is served before a synchronous standby has it. The price: a node cannot start serving while Postgres is down.

**How far behind** a node is must be comparable between nodes, since clients move by it. The age of the last commit by the
node's own clock would carry the skew of that clock. So the node reads Postgres's clock when it catches up, and again when
a commit looks more than a second old, and counts on its monotonic clock in between.

**A new epoch** in the log is only a hint, since a stale tailer can send one. The node asks Postgres, at most once a second.
And a batch that spans a reader's version without holding that commit is taken for a gap: the history has forked.
