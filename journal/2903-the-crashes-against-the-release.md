# 2903. The crashes against the release

Each run had an idle machine of 32 cores to itself, with TLS. Every client checked its digest, three states were compared with SQL, and no answer was wrong. **Both bounds are missed.**

## The crash

`cfea3f0c` and `5247770d` in turn, with 12 s of warm-up and 20 s of load.

| | `cfea3f0c` | `5247770d` | bound |
|---|--:|--:|--:|
| until the last is current, s | 7.3; 7.4; 7.6 | 4.6; 4.5; 4.2 | 3 |
| until half are, s | 4.8; 4.3; 4.4 | 2.0; 2.1; 2.3 | |
| until the last is welcomed, s | 6.6; 6.1; 6.8 | 0.7; 0.7; 0.9 | |
| the others' p99, ms | 347; 251; 256 | 571; 596; 571 | 700 |
| KB a client | 95; 95; 94 | 120; 121; 125 | |

An earlier build took 6.3 s, and left a fifth of its cores idle, probably for a bound on the engine's workers that is gone again. Its last client was welcomed after 5.3 s, which we could not repeat or trace.

## The tight crash

These did not alternate. The first two columns are from one machine, and the third from another of the same kind.

| | `cfea3f0c` | `4e08d126` | `5247770d` | bound |
|---|--:|--:|--:|--:|
| until the last is current, s | 15.4 | 8.3; 7.3 | 9.7; 10.9 | 7 |
| until half are, s | 8.2 | 4.8; 3.9 | 4.2; 5.6 | |
| until the last is welcomed, s | 13.4 | 1.2; 3.8 | 1.4; 1.4 | |
| the others' p99, ms | 724 | 899; 807 | 1,024; 861 | |

So the 25.6 s of [2682](2682-against-the-release.md) did not come again with the machine to itself.
**But the last column is worse than the second, and a regression between them is not ruled out.** It has [2901](2901-few-loads-at-once.md), whose gain was measured only at a tenth of this scale, among many other changes. Its second run lost 206 core-seconds to its host.
Run those two builds in turn before trusting 2901 on a large copy.

## Where the time goes

Cores of the survivor, in a profile of one run of each, early in the recovery.

| | crash, of 3 | tight crash, of 2 |
|---|--:|--:|
| hydrating | 0.50 | 0.54 |
| hellos, records and joining | 0.31 | 0.16 |
| first patches; compiling | 0.23; 0.17 | 0.10; 0.07 |
| the queue and its lock, for everybody | 0.38 | 0.21 |
| writing to sockets, mostly for connected clients | 0.34 | 0.30 |
| their repairs and patches | 0.40 | 0.22 |
| the log, writes, handshakes and the rest | 0.48 | 0.34 |
| idle | 0.19 | 0.06 |
| resumes a second, at best | 880 | 350 to 570 |
| **the limit:** seconds if every core did nothing but resumes, at 1.7 and 2.5 ms each | 0.1 + 1.9 | 0.7 + 4.1 |

The first term is the time in which the kernel ends the killed process. **What stands in the way** is that connected clients keep about half of the cores even when they are delayed by 500 ms, and the bound on their p99 leaves no room for more.
The crash needs a resume that is a third cheaper, and no part of one is over a third.
