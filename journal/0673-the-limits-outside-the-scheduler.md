# 673. The limits outside the scheduler

**The problem.** [580](0580-one-scheduler.md) replaced the engine's limiters, and left the gateway's and the writer's. Some now limited what the scheduler shares out anyway, an operator had four rates to set whose meaning took a paragraph,
and one account could keep out every large hello ([630](0630-a-review-of-the-new-engine-by-attack.md)).

## What went (272d6e5, dae4941)

| limiter | what does its job now |
|---|---|
| `opens_per_second`, for a socket and for a user | The scheduler, which charges for compiling and for reading rows. The limit also slowed honest clients on an idle node, after their first 500 queries. |
| `tokens_per_second`, likewise | The scheduler, which charges for compiling the queries again. |
| `messages_per_second`, likewise; a user's bytes, and their pool | One quota for reading, in processor time at the scheduler's prices. It is for all flooders together, where the old rates grew with their number. |
| `writes_per_second` for a socket, and for a user | They could never be reached for long without the pool. The setting is now the pool itself: 800 a second for the node. |
| Refusing a hello while the pool was empty | It waits its turn. A user has one socket at the pool at a time, so 256 sockets get no more than one. |
| 4,096 buckets for rejections, shared by users whose names hash alike | One quota for each user's bytes in the log, below. |

All that remain use the scheduler's `Bucket`, where there had been three kinds.

**Why reading is not a task.** We considered decoding each message on a worker, which would need no quota. But a message of 1 MiB takes 25 ms and cannot pause, so a few sockets could hold every worker. And the queue
gives idle cores to whoever asks, so a flood would fill the heap with garbage as fast as the cores allow. No honest client needs that. This was judged on paper.

## What stays

| limiter | what it shares out, which the queue cannot see | its evidence |
|---|---|---|
| Reading: a socket's, a user's and the pool | cores, before there is a task | [301](0301-strangers-and-writers.md) |
| Hellos with no early token; connections with none | the same, before there is a user | 301 |
| Memory for messages that are being read | memory. One user may now hold 17 MiB, so it takes four accounts to keep out the largest hello. | 630 |
| A user's sockets, and its joins | open files, and records in Postgres | None of its own. The open-file limit is a hard one. |
| The line of arriving clients | the memory of half-loaded clients, and the link | [121](0121-a-dead-machine-took-the-rest-with-it.md). It was not measured again on the new engine. |
| The pace of frames and of new connections | the link | [210](0210-a-pace-that-listens-for-the-queue.md) |
| Writes a second; four at once for a user | Postgres's commits, and its connections | 301 |
| A user's bytes in the log | every node's follower | [532](0532-what-one-user-can-put-in-the-ledger.md), and below |

## One that came

630 had seen short updates of long rows hold others up for 0.35 s, and put that down to routing. A profile showed the follower copying rows instead. A write of a few hundred bytes touched twelve rows of 800 KB, and eight sockets made every node copy 860 MB a second.
Postgres already weighs a write's rows, so the writer now reads that sum, and charges it to the quota that rejections had: 1 MiB a second, with bursts of 64 MiB.

| another user's commits, in ms; single runs on a very busy machine | median | 90th percentile | longest | the node's peak memory |
|---|--:|--:|--:|--:|
| no attack | 2 | 3 | 18 | 40 MB |
| before, with eight sockets | 95 | 173 | 308 | 1,005 MB |
| after, with four, as eight could not even insert their rows within the burst | 4 | 9 | 148 | 317 MB |

The other stall of 630, writes of 3,000 rows under one user's 12,000 searches, now took 79 ms at the longest. What a named mutator writes is not weighed, since that is the app's own code.
