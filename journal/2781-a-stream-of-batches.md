# 2781. A stream of batches waits for Postgres

**The problem.** A job updated two million short rows in batches of 10,000, in 3 s. A client that read another table fell 5 s behind, and in one busy run 13 s.

**The wrong guess** was the node's copy, since each batch's tick took 35 ms with three nodes on nine cores. But with one node a tick took 13 ms, and the client was as late. The tailer sent a batch only every 28 ms.
Postgres's sender used a whole core: 2.9 s in its own code, and 4.5 s in the kernel. With batches of 1,000 rows that was 11.3 s in the kernel, and the client was 10 s behind. So the wait was the floor's, and the floor was partly our doing.

## A packet for each row, again

Over loopback, each row is a packet unless our window is full ([2500](2500-a-large-commit-is-passed-on-as-it-comes.md#a-packet-for-each-row)). Our pauses began only after 256 KiB of one transaction, which a batch of 1,000 never reaches.
And in 10 ms a slow sender did not even fill the window. A bare reader of 400,000 rows, on a busy machine:

| window, KiB; pause, ms | seconds | of Postgres's time, in the kernel |
|---|--:|--:|
| the kernel's own; none | 2.8 | 1.6 |
| 400; 10 | 2.3; 2.8; 3.0 | 1.3; 1.7; 1.8 |
| 64; 10 | 1.8 | 1.0 |
| **400; 25** | 1.8; 1.7; 1.8 | 0.8; 0.8; 0.8 |
| 400; 60 | 1.7 | 0.8 |

Each message says when Postgres sent it, so the stream knows by one clock how late a commit is. Commits that are over 50 ms late are now paced as one transaction, and the pause is a fifth of their lateness, from 10 to 25 ms.
The first change alone took the lag behind batches of 1,000 from 10.1 s to 3.6 s, and did nothing for batches of 10,000 (4.3 and 4.9 s). Each was one run.

## The gap between ticks

A commit that comes in parts ends a tick, and a node at work leaves 25 ms between ticks. So it could take only 40 such batches a second, however small: 80,000 rows in batches of 2,000. We found that by reading. There is now no gap before a large commit.

We have not run the whole job again since the longer pause and this change.
