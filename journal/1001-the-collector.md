# 1001. The collector, once the rows are gone

**The problem.** A collection took two seconds, so the node steered them ([586](0586-the-stalls-were-garbage-collection.md)). It allowed 64 to 256 MB of garbage however small the heap,
rested for 16 times as long as the last collection took, and put one off during a burst. That room was up to 19 KB a client on the slice, and over 100 KB on a node with 2,000 clients.
With rows in slabs ([1000](1000-rows-outside-the-heap.md)), a collection takes about 0.3 s.

**Now there is one rule.** A collection is due when the garbage is 35% of the live heap, and at least 32 MB.

The node still starts each collection itself. It runs on as few cores as its work needs ([172](0172-fewer-cores.md)), and Go cannot change that number during a collection. So one that the runtime began
on a single core would keep a burst on that core.

## Measurements

Tallyboard at scale 0.2, with 10,000 clients, 1,500 commits a second and TLS, for 60 s. The node had three cores of its own, on a **shared machine** whose other cores were overloaded. One run each.

| | KB a client, all included | a collection every | the longest, ms | marking, share of the node's time | p99, ms | slowest hot row, ms |
|---|--:|--:|--:|--:|--:|--:|
| steered, with slabs | 102 | 11 s | 471 | 2.9% | 80 | 333 |
| one rule | 89 | 5.5 s | 861; the next 371 | 5.6% | 131 | 152 |

The waits of two such runs do not tell the rules apart: in most spans of 5 s both had a p99 of 54 to 68 ms, and each had two or three bad ones.
We did not run the node with Go's own pacing alone. Marking is now proportional to the garbage, which is 24 MB a second here. A quarter of that is from building the SQL of writes, and the rest has a long tail.

## Huge pages: deleted, and put back

Every 5 s the node has the kernel collapse Go's heap into huge pages ([290](0290-the-awkward-workload-again.md)). That took 6% of a crash's profile, and page faults wait during a collapse. The slice also had stalls of 90 to 520 ms
with the same period. **We guessed that it caused them, and deleted it.** Slabs asked for huge pages when they were mapped, and Go's heap had none. Both runs are as above, with the smaller views of a later build.

| | cores | marking, s | longest collection, ms | p99, ms | slowest hot row, ms | handshakes, s |
|---|--:|--:|--:|--:|--:|--:|
| no collapsing | 1.53 | 6.1 | 575 | 115 | 421 | 2.4 |
| collapsing the heap and the slabs, only while the engine has no backlog | 1.31 | 4.3 | 347 | 83 | 192 | 1.7 |

The handshakes show that the machine was slower in the first run, so the table overstates the gain. But the stalls stayed, and the collector's lookups of spans took 2.5 times as long. So the collapsing is back.
It now pauses until the engine has had no backlog for half a second, which keeps it out of a crash. We did not run a crash with that pause.
