# FAR1. A later frame made a probe late

**Found by** an independent tester of the engine, with 4,000 clients behind a device that only delays packets, by a round trip of 150 ms.

**How it showed.** The link's pace sank although the link had no limit. After 15 s in which the path stood still now and then, it was at its floor, and a lone change took 700 ms in place of 230.

**Cause.** A probe counted as acknowledged only if its whole socket had nothing in flight. A distant client is often sent another frame within the round trip, so its probe seemed late.
That was always so, but counted for little until lateness lowered the pace whenever it showed, and the steps up shrank with the round trip. The simulated link judges each packet by itself, and so could not show it.

**Fix.** A probe notes how many of its socket's bytes had been acknowledged, and has arrived once there are more.

| one run each, on a busy machine: the pace; p99 in ms | before the new rule | with it | mended |
|---|--:|--:|--:|
| after 24 s of changes that are 130 ms apart | 21,900; 396 | 16,100; 428 | 31,300; 319 |
| 16 s after the bad spell | 19,800; 317 | 6,000; 808 | 25,900; 227 |

**Test.** `TestTheKernelTellsWhetherAWriteWasAcknowledged` asks about a write while a later one is stuck.

**Cost.** None: the kernel's answer had that count already.
