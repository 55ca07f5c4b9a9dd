# 1230. The echoes of a hot row, and four ideas that lost

**The problem.** The slice misses its bounds on the p99, the hot row, cores and memory ([1110](1110-the-full-slice-under-a-profiler.md)). We looked for work that need not be done at all.
**We found one cause of long waits, and no saving of cores or memory. Those bounds are still missed.**

A run on a shared machine varies by more than any of these changes gains. So one node switched four of them on and off every 5 s, in all 16 combinations, and we divided its profile by those phases.
That run had the full slice and twelve cores to itself, but the **rest of the machine was overloaded**, so the node used 1.6 cores where it usually uses 1.4. Clients checked their digests. It was cut short before the comparison with SQL.

## Heartbeats come back together

A trace showed three more bursts after each hot row, 1.4, 2.8 and 4.2 s later. They took about 115, 70 and 45 ms of the senders' time.
The hot row starts the silence of 10,000 sockets at the same moment, and most get no other patch, so their heartbeats fall due together. From those times, we estimate that they are two thirds of all heartbeats.
An active socket's heartbeat passes every patch ([1013](1013-heartbeats-and-bursts.md)), so ordinary commits waited behind each echo.

**A burst's frame now starts a silence that is shorter by up to half,** by a number that each socket is given in turn. The protocol promises only a longest silence. Other frames start a whole one, as before.
The price is some more heartbeats: the senders took 352 ms a second, for 340 without. We kept three quick heartbeats after a burst, since fewer would have those clients notice a dead node later.

These are runs in turn on a 32-core VM, by `scripts/measure.sh slice --tls --scale 0.25 --commits 1200 --warmup 15 --seconds 40 --states 5`. None had a wrong answer.
The later commit also has the couriers that are described below, and [huge slabs](1231-huge-pages-from-the-start.md). **We have no such runs of the code that we kept.**

| waits in ms | `5dfdaf5f` | `f83703c6` |
|---|--:|--:|
| seconds for which the VM's cores waited for the host | 1; 1; 27 | 0; 39 |
| commit without the hot row, p99 | 64; 59; 91 | 56; 68 |
| … seconds, of 40, in which that was over 65 | 12; 8; 9 | 1; 6 |
| commit, p99 | 99; 108; 131 | 120; 185 |
| the hot row's median try | 104; 118; 124 | 132; 137 |
| clients a core | 10,744; 10,131; 9,957 | 10,752; 10,017 |
| KB a client | 67; 68; 68 | 68; 68 |

The third run of `f83703c6` failed as not valid. Its cores waited 1,636 s for the host, the load fell short, and the p99 was 22 s with 4,133 misses.

On [the target's links](1190-the-target-on-the-flat-engine.md), a node has 30,000 frames a second, so the first echo would pass all patches for about 300 ms. That is near the p99 without the hot row there, 279 ms. We did not run the target again.

## What lost

| | by itself | |
|---|---|---|
| **Couriers:** a worker writes the patches that it has just made, and wakes no sender (`76ca4465`) | 1,491 ms a second for 1,500, apart from the collector. A hot row's frames took about 160 ms for 145, as the median of 13 and 12 tries. | deleted |
| Workers take 300 µs of tasks at once, for 100 | 1,478 for 1,510, but handshakes were 2% quicker in those phases too | not kept |
| Ticks 3 ms apart, so that none waits for the tailer's next batch | 1,496 for 1,494. The run gave no waits. | not kept |
| Ticks 10 ms apart | In 36 single seconds of another such run, 1.30 cores for 1.35, and a p99 of 64 ms for 55 | not kept |

**Couriers were our wrong guess.** One traced burst had taken 67 ms with them, and two without took 75 and 105. We believed that, and the longer run showed the opposite.
With senders, a burst kept 2.9 cores busy. With couriers it kept about 2.5, since a core had nothing else to run while its worker waited for the engine's lock.
We suspect the timer slack of 1 ms, which also lengthens Go's pause before it steals a goroutine that has just been woken. We did not test that.

## The floors

These are from the run with the phases, so the work is dearer than on a quiet machine.

| stage | ms a second | floor ([1014](1014-where-a-nodes-time-goes.md)'s, at these rates) | ms during one hot row |
|---|--:|--:|--:|
| sealing and writing 22,400 frames | 346 | 240 | 150 to 210 |
| 2,200 hydrations and 3,550 repairs | 308 | 32 | 20 to 65 |
| the workers: the lock, spinning, freeing rows | 196 | 12 | 30 to 80 |
| the follower, with routing | 147 | 42 | 12 to 28 |
| making 16,600 patches | 110 | 8 | 20 to 40 |
| the collector | 110 | 0 | |
| handshakes and hellos | 86 | about 45 | |
| Go's scheduler | 85 | | |
| reading and compiling requests | 81 | 8 | |
| records; writes; the rest | 30; 26; 80 | 4; 4 | |
| **all** | **1,605** | **about 400** | **280 to 480** |

**The p99.** It is the 88th percentile of the hot row. Writing 8,800 frames takes 95 ms at the kernel's floor, and the steady work leaves 1.8 cores for that. So they take 53 ms, after the 14 ms in which a commit reaches the engine.
The bound of 70 ms thus leaves 3 ms for making 8,800 patches, which takes about 30. Only a node with more cores, or with far less steady work, meets it. Stopping other work during a burst would break the bound on opens, since bursts fill 2% of the time.

**Cores.** 20,000 clients a core allow 667 ms a second. Frames and handshakes take 430 as measured, and in a smaller slice's profile no other line of Go had over 1%, but for the prefetches. The largest source of garbage has under 4% of it.

**Memory.** The full slice has 650 MB of slabs, or 49 KB a client. With a quarter of the data, clients share more rows, and the same code takes 68 KB in all.

**Some slow hot rows are probably the lab's.** Its load process collects a heap of 1.7 GB every 80 s, for half a second, with 0.6 to 0.9 s of assists. We did not catch a hot row in one. It would explain the tries of 500 ms that 1110 could not.
