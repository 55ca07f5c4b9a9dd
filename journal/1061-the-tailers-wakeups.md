# 1061. What the tailer and the log server cost, and a fast insert

**The problem.** At 3,000 commits a second the tailer, the log server and the records took 0.33 cores, beside a node's 0.73, and they count towards clients a core. The tailer's profile was nearly all system calls and Go's scheduler:
it wakes for the slot's messages, for the check of the event triggers, and for each batch. Decoding was 5%. The node's own applying was about 10 µs a commit, so we left that alone.

Separately, a million-row insert into a table with only a key still holds others up for about 4 s, against 5.6 before [staging](1060-staging-open-transactions.md). Postgres makes those rows in 1.3 s, and decodes them for an SQL function in 0.9 s.
But the walsender sends each row by itself, and on loopback each send runs the whole of TCP.

All figures are single runs on ten quiet cores of a shared machine, with Postgres 15.

| | shared cores at 3,000 commits a second | commit to client, p50 and p99, ms | others' wait behind the insert, s |
|---|--:|--:|--:|
| before | 0.33 | 32; 56 | 4.5 and 4.7 |
| **the node's governor of cores, in the tailer and the log server too** | **0.22 and 0.23** | 31; 57 | 3.8 |
| that, and `SO_RCVLOWAT` raised while the reader sleeps | 0.21 | 33; 56 | 4.9 |
| no governor, and a pause of 10 ms between reads of a large transaction | | | 3.8 |
| no governor, a receive buffer of 16 KB, and a pause of 5 ms | | | 2.0 |
| no governor, a receive buffer of 64 KB, and a pause of 10 ms | | | 7.2 |

**We kept the governor** ([172](0172-fewer-cores.md)), which took two lines. On busy cores it also did no harm behind batches of 10,000 rows: the longest wait was 208 and 224 ms, against 351 and 799.

**Muting the socket lost.** We guessed that the walsender paid for waking Go's poller with each row. The tailer's time in a bulk job fell from 0.49 cores to 0.27, but the wait did not fall at all. It is in the history.

**A small receive buffer lost too.** It closes TCP's window, so that the walsender's rows share packets. That halved the wait with one pair of numbers and made it worse with the next, it still missed a second, and it would cap the stream from a distant Postgres.

**Not built.** The check of the triggers runs up to every 2 ms, and batches leave every 5. One check for each batch, made when the publisher is ready to send, should save about a millisecond and half of those queries.
It needs the publisher to know when the reader has caught up, or a straggler sets the two out of step and each commit waits for both.
