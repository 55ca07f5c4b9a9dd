# 1010. What a delivery costs under the lock

**The problem.** A node of the slice made a patch in 7 µs, and most of that under the engine's lock. A hot row is 10,000 patches, so the lock alone allowed no less than 50 ms.
[980](0980-the-flat-engines-interface.md) planned *rounds*: one task, coroutine and push to the outbox for 256 groups.

**What we measured.** `BenchmarkDelivery` in `engine/hub` has 10,000 clients with 20 queries each. It empties the processor's caches, changes a row that all or a hundredth of them have, and works in batches as a worker does.
It times what would be under the lock apart from the rest. All figures are from three cores of a **busy, shared machine**, and move by a third between runs.

| ns for each patch | under the lock | outside it |
|---|--:|--:|
| before | 1,800 to 1,980 | 310 to 340 |
| audits only near a limit, in four runs | 960 to 1,900 | 310 to 510 |
| and the next tasks' memory fetched ahead, in three | 690 to 1,030 | 280 to 460 |

**We guessed wrong about rounds.** The coroutine, the buffers and the frame together are under 0.2 µs of the second column, so sharing them could gain no more. Workers already share the lock among the tasks of 100 µs.
What a patch cost was cache misses, one after another: the account, the client, the group, its slots, and five subscriptions in a binary search. So we built no rounds. Each group keeps its own task, and the order among users is untouched.

## Audits only near a limit (`1c16958a`)

Before each patch, the rows of each changed query were counted against the user's budget. That count must be exact, since a row that is in two parts of a query counts once, or a refusal would tell how the query was split.

| option | verdict |
|---|---|
| Keep it exact, with a pointer from slot to subscription | Still a miss for each change, and a pointer for each slot. Not built. |
| Add up each move's growth | It is no upper bound, since the overlap of two parts can shrink. |
| **Charge the sum of the sizes of all the group's sets** | An upper bound that needs no subscription. |

The sum is used while the user holds under a sixteenth of its limit. Before any limit is applied, all of that user's estimates are counted exactly from the sets that were sent, so no refusal changes.
In the profile of a node with 10,000 clients, audits with the choice of tick fell from 35 to 16 ms a second, although the machine was a third slower in the second run.

## Fetching ahead (the same commit)

The queue is a heap of accounts, so the next task is its top, and the one after that is one of two. Each time a task is taken, the queue prefetches one step for each level: the accounts of the fourth, the clients of the third, the groups of the second, and the slots of the top.
Before, a group was prefetched when it was queued, which for a hot row was 10,000 groups too early.

## A query that has begun

A task that outlasted its slice of 0.5 ms went 200 ms to the back, behind every later arrival. It now keeps its due time while its user has no debt (`9af16e6d`).
We first kept it until the user was *deep* in debt. That gains nothing more, since a debt already sets the order, and it failed the test of an honest query beside lasting attackers.

## What gained nothing

- Batches of 250 µs for 100, and another worker only for each 1 ms of backlog: the spinning at the lock was 13 ms a second against 15.
- Fetching a patch's and a record's rows twelve ahead: records took 16 ms a second against 15.

## Each stage against its floor

Tallyboard at scale 0.1, with 10,000 clients, 900 commits a second and TLS. "After" has [1011](1011-one-pacer.md) to [1013](1013-heartbeats-and-bursts.md), and the flat rows.
**The machine was idle before and overloaded after,** when code that had not changed took 1.4 times as long, but for the kernel's. So this table shows where the time is, and not what was gained.

| ms a second | before | after | µs each, after | floor, µs |
|---|--:|--:|--:|--:|
| `sendto`, for 22,800 and then 24,400 frames | 278 | 268 | 11 | 9 to 11 |
| sealing | 16 | 23 | 0.9 | 0.8 |
| the rest of the senders | 16 | 25 | 1.0 | |
| making 19,300 and then 21,400 patches, with first loads | 56 | 126 | 5.9 | 0.5 for a small one |
| starting tasks, with audits | 70 | 71 | 2.7 | 0.5 |
| … of which audits and the choice of tick | 35 | 21 | 1.0 | |
| the lock's spinning; Go's scheduler | 14; 13 | 15; 15 | | |

The frames are at their floor, and alone take over half of the 500 ms that twice the clients would allow. What is left to gain is in patches: half of their time is the search of [1012](1012-reference-counts-again.md), and most of the rest is rows that are not in the cache.

A hot row reached 7,500 clients in 67 to 96 ms, in the tries that met no stall of the whole process. Its frames alone are 33 ms of three cores, the commit takes 10 ms to arrive, and the other load goes on.
