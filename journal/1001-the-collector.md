# 1001. The collector, once the rows are gone

**The problem.** A collection took two seconds, so the node steered them ([586](586-the-stalls-were-garbage-collection.md)). It allowed 64 to 256 MB of garbage however small the heap,
rested for 16 times as long as the last collection took, and put one off during a burst. That room was up to 19 KB a client on the slice, and over 100 KB on a node with 2,000 clients.
With rows in slabs ([1000](1000-rows-outside-the-heap.md)), a collection takes a seventh of the time.

**Now there is one rule.** A collection is due when the garbage is 35% of the live heap, and at least 32 MB.

The node still starts each collection itself. It runs on as few cores as its work needs ([172](172-fewer-cores.md)), and Go cannot change that number during a collection. So one that the runtime began
on a single core would keep a burst on that core.

## Measurements

Tallyboard at scale 0.2, with 10,000 clients, 1,500 commits a second and TLS, for 60 s. The node had three cores of its own, on a **shared machine** whose other cores were overloaded. One run each.

| | KB a client, all included | a collection every | the longest, ms | marking, share of the node's time | p99, ms | slowest hot row, ms |
|---|--:|--:|--:|--:|--:|--:|
| steered, with slabs | 102 | 11 s | 471 | 2.9% | 80 | 333 |
| one rule | 89 | 5.5 s | 861; the next 371 | 5.6% | 131 | 152 |

The waits of two such runs do not tell the rules apart: in most spans of 5 s both had a p99 of 54 to 68 ms, and each had two or three bad ones.

## Huge pages

Every 5 s the node had the kernel collapse Go's heap into huge pages ([290](290-the-awkward-workload-again.md)), which made marking a quarter cheaper. In a crash's profile that took 6% of the time,
and on the slice there were stalls of 90 to 520 ms with the same period, while only one core was busy. Page faults wait during a collapse. That code is deleted. Slabs ask for huge pages when they are mapped, as memtables do.
