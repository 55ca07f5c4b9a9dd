# 2741. What is left in a node

**The problem.** On five virtual machines the target's nodes use 20.7 cores, where 15,000 clients a core allow 13.3 for everything. A resume costs 4.5 ms there, and a dead machine's clients wait for the sum of those ([2680](2680-where-the-time-goes.md)).

**We found no large item to remove.** This entry has the sums, and what we tried.

## A steady node

Five profiles of 30 s, of nodes with 8,000 to 9,000 clients, placement and spare sockets, at `7d920a7c`. Postgres was overloaded, so ticks were larger and patches a quarter fewer than they should be.

| | share | the least that we can see |
|---|--:|---|
| TLS handshakes, accepting and upgrading | 17% | A third: a client made over three, at 0.9 ms each. Half of one is the key exchange. |
| hydrating and repairing | 14% | About 1 µs for each row that is read, which is a few misses in the cache and the TLB. |
| making patches | 12% | 0.5 µs for each row, likewise. |
| following the log, flushing and merging | 10% | It is paid by each node, so a fifth with one node on each machine. |
| writing to sockets | 9% | 9 µs a frame, nearly all in the kernel. |
| Go's scheduler, and spinning on the engine's lock | 7% | About half; see below. |
| the collector | 6% | |
| hellos, tokens, messages and compiling | 9% | |
| the engine's queue, clients' writes, records, and the rest | 16% | No part is over 3%. |

**About two fifths of all this is for arrivals,** since the lab replaces each client every 200 s. Those have the handshakes, over half of the hydration, and most of the garbage.

A node's fixed cost is about 0.11 of a core at 3,000 commits a second, or 35 µs a commit: 12 for the copy, 9 for routes, 4 for flushes and merges, and the rest for reading the log and waking.
The searches of its indexes are already made in batches. Twenty-five nodes pay three cores, and there are so many only because a process may have 20,000 files on those machines.

## A resume

During a death the survivors were 88 to 95% busy, second by second, until their lines were empty. A mean over the whole failure had suggested that they were waiting.

Of a resume's 4.5 ms, hydration is over half. Placement leaves 17 of a client's 20 views to hydrate. Most are the user's own, or one issue's, and the dearest is a project's issues with one label, which few clients share.
The rest is five parts of about a tenth each: the hello, the record, compiling, the first patch, and the work under the lock.

## What we tried

| | result | |
|---|---|---|
| Growing a handshake's, a hello's and a write's stack at once | Copying stacks was 1.6% of a steady node, and 4.5% in a crowd. In a later run it was 0.8% of a steady one. | kept |
| [Fewer batches, and longer ticks on a shared machine](2740-what-sets-the-length-of-a-tick.md) | about 3% | kept |
| Fetching what 16 windows of a relation will read, level by level, before the first is read | 902 ns for each unit of work, against 899, with each hydration drawn at random to one way or the other. The second walk cost what the overlap saved. That was at scale 0.2; we did not try a larger copy. | dropped |
| One core at most | 0.83 and 0.88 of the cores of the node beside it, where the default had 0.91 to 1.0. A burst's patches then waited 183 ms in place of 25. | dropped |
| All nine cores at all times | 1.05. So all of scheduling lies within a fifth. | |
| Waking fewer workers, calling for all cores later, longer batches, rarer alarms | 0.96 to 1.11 | dropped |
| Four nodes on four shared cores, each limited to two, or spinning for 5 µs in place of 50 | 1.58 to 1.75 cores, against 1.53 to 1.77. Each already ran on 1.2 cores on average. We could not imitate a host that takes cores away. | dropped |

All but the first two were switches within one run, in phases of 10 s, on a shared machine.

Not built: remembering a write's SQL, which is 1.3% of a node, and would be a second path through the code that enforces the rules; and reusing the tables of a resume's keys, which are 3% of a crowd.

**Memory** was 100 KB a client before the death: 30 in slabs, 30 of live heap, 27 of room for garbage, and 13 that the node has anyway. A run's figure of 158 is the peak, with the garbage that [crowd mode](2561-crowd-mode.md) allows.

## The hot row

A node takes 100 to 250 ms to make 10,000 patches on those machines. A client that gets another change meanwhile has one patch for both. That counted as an ordinary change, and so waited on the link behind the whole burst, among changes that had no hot row.
Such a patch now leaves with the burst. On the simulated link of [2562](2562-a-burst-goes-first.md), whose floor is 333 ms:

| other changes a second; ms to make the burst | before | after |
|---|--:|--:|
| 12,000; 120 | 351 | 337 |
| 12,000; 250 | 374 | 336 |
| 20,000; 250 | 397 | 340 |

The other changes' longest wait stays at 300 ms. **The lab showed no gain.** Two nodes ran side by side, one with each rule, each with 9,000 clients and a link of 20,000 packets a second. They made a burst in 40 ms, so few patches had both.
Each took about 420 ms, for a floor of 340. The new one was last in 7 tries of 12, and had the two worst, of 511 and 575 ms, which we did not trace.
