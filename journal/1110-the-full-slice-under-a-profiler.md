# 1110. The full slice under a profiler

**The problem.** The full slice misses its bounds on the p99, the hot row, memory and cores ([1091](1091-the-crash-after-the-flat-engine.md)), although smaller ones met most.
We profiled it, with 50 million rows, 13,333 clients and TLS. **The changes below save about a twentieth of a node's time and no memory, so the bounds are still missed.**

The node had three cores of its own on a **busy, shared machine**. Code that had not changed took 1.45 times as long in one run as in another. So only shares and counts can be compared.

## What the slow samples waited for

Before these changes, a run had a p99 of 110 ms, and 73 without the hot row. The hot row is 8.5% of the samples. Its eight tries took 70 to 171 ms.

| cause | how we knew | outcome |
|---|---|---|
| A hot row's frames | In a trace it filled three cores for 45 ms, of which the senders had 70%, at about 10 µs a frame. | That is the kernel's floor. With the commit's way to the node and the other load, the quickest try took 70 ms. |
| A garbage collection, every 6 to 7 s | It lasts 0.2 to 0.6 s, and takes 0.75 cores. In a second run, a hot row at about the time of one took 517 ms, while other commits took 81. | See "A burst's share". |
| Collapsing memory into huge pages | Each 2 MiB took 10 ms in the kernel, mostly to clear it. That went on for 37 s after the clients had arrived, and was 5% of a profile. | Not changed. It ends by itself. |

### A burst's share

Bulk work is spread out so that it has an eighth of a core when others compete. That suits repairs, which may change nothing. But it also applied to the patches of a hot row, which were thus due over a whole second.
On a node with cores to spare that never shows. On a full one, they waited behind every open and arrival. **A burst's patches now have half a core.**
In the queue's own test, on one core that is always full, a burst takes a quarter as long, and no other task is a millisecond late.

| two runs of 35 s in turn, in ms | p99 | without the hot row | the seven hot rows |
|---|--:|--:|---|
| an eighth of a core | 470 | 93 | 98, 131, 156, 162, 175, 506, 626 |
| half a core | 152 | 89 | 109, 135, 143, 146, 163, 163, 500 |

**These runs do not show the gain.** The p99 only tells whether one try was slow or two. One still took 500 ms, in a second in which other commits took 146, and we did not find what it waited for.

## Processor time

The node made 16,000 patches, 5,700 heartbeats, 2,200 hydrations and 3,500 repairs a second. These are from `perf`. Go's own profiler gave the heartbeat loop 42 ms a second, where `perf` gave 12.

| stage | ms a second |
|---|--:|
| `sendto`; sealing and the senders | 240; 46 |
| hydration; repair; freezing and thawing; registering routes | 132; 59; 52; 14 |
| the workers, mostly under the lock | 142 |
| the follower, with routing | 140 |
| making patches | 104 |
| reading, decoding and compiling requests | 82 |
| collapsing pages; marking and sweeping | 74; 74 |
| Go's scheduler and monitor | 57 |
| handshakes and upgrades | 49 |
| records; clients' writes | 31; 20 |
| **all, with the rest** | **1,364** |

The profile is flat, and much of it is waiting for memory. A small program shows what that costs here, at random places in 512 MiB:

| ns for each read, with so many begun together | 1 | 4 | 16 | 64 |
|---|--:|--:|--:|--:|
| small pages | 385 | 99 | 36 | 18 |
| huge pages | 176 | 54 | 20 | 9 |

So what counts is the number of waits one after another, and not the number of lines. Several places prefetched one row at a time, with other work in between, and each such prefetch took about 100 ns.

### What each change gained

"After" is divided by 1.28, which is how much slower handshakes and compiling were in that run. So differences of under a fifth mean little.

| change | stage, ms a second: before | after |
|---|--:|--:|
| A record fetches its rows 64 at a time. | 22 | 10 |
| Older versions of a row hold its newest, so freeing a row needs no lookup in a map. | 30 | 16 |
| Matching takes 32 keys through buckets and owners together. | 26 | 18 |
| Freezing names and sheds rows in one walk, by a table of the keys' top bits. Thawing fetches all of a view at once. In the same hour, updates that move no row stopped thawing a view, which is part of this. | 52 | 26 |
| A patch fetches whole sets at once, and its table of changes no longer goes by the keys' low bits, which are nearly always the same. | 88 | 73 |
| Hydration fetches 16 rows' slots together. | 120 | 121 |

## Memory

A client takes 90 KB: 49 in slabs, 37 in Go's heap, and the rest in memtables and the runtime. Of the heap's 500 MB, 300 are live: views 62, subscriptions 45, TLS 36, lists of subscribers 17, groups with their slots 31, and users 9.
A node makes 23 MB of garbage a second. The largest source, the handshakes, is a seventh of that.

By our estimate, smaller views and subscriptions would give about 80 KB. For 70, rows must leave the slabs ([1002](1002-cells-or-only-keys.md)), or clients that share rows must share a node. We built none of these.

## The whole runs

| `scripts/measure.sh slice --tls`, one run each, under the profiler | `e95ef162`, 40 s | `92175941`, 60 s |
|---|--:|--:|
| handshakes, ms a second, as a measure of the machine | 33 | 47 |
| commit, p99; the hot row, in ms | 110; 171 | 325; 642 |
| clients a core | 10,162 | 7,989 |
| KB a client | 90 | 92 |
| states compared with SQL; violations; misses | 5; 0; 0 | 30; 0; 0 |

**The later run is the worse one.** Its handshakes took 1.42 times as long, and the whole node 1.27 times. So we blame the machine, but only runs in turn on a quiet one can tell.

## Wrong guesses

- **One core is cheaper** ([172](0172-fewer-cores.md)), but no longer enough: with `GOMAXPROCS=1` the median was 292 ms.
- **Views and subscriptions in arrays of 256** would spare the collector most of its misses, we thought. In a model of the heap, marking fell only from 185 to 140 ms. That is not worth reusing a view that a list may still point to.
- **Finding a block by its arena,** without the table of slabs, made `BenchmarkDiff` up to a third slower.
