# 2563. Longer delays and ticks, under load

**The problem.** A node served 8,900 to 10,100 clients with each core, where the first engine served 1.45 times as many. People do not notice 100 ms in others' changes, and idle cores are what shortens a recovery.

A trial on one node's share of the target gave this curve:

| | clients a core | median; p99, ms |
|---|--:|--:|
| a delay of 35 ms, and ticks of 5 to 10 | | 32; 115 |
| a delay of 100 ms | +9% | 64; 123 |
| 250 ms | +14% | 185; 347 |
| ticks of 25 ms | +6% | 47; 230 |

**The design.** The delay may reach 100 ms, and ticks grow to 25 ms apart between a tenth and three tenths of the cores.
The delay grows as the root of the patches a second, and is whole at 6,000. At 1,000 it is 36 ms, about what it was. A straight line to the same point gave small installs less than they had, and a test that counts their patches failed.
A full link used to triple the delay, to 105 ms. It now only makes the 100 ms apply to every client.

The trial also sent the log's batches 25 ms apart. The tailer cannot know which nodes are idle, so we left that at 5.

**Collections** took a twentieth of the node. The trial let garbage grow to 150% of the live heap, but that would also raise the peak of a bulk job, and of a node with little memory.
So the node lends 12 KB for each client instead, within an eighth of its spare memory.

## Measured

Three nodes ran side by side on the slice, each with three cores and 13,300 clients, so that all met the same noise. One run, on a shared machine.

| | cores | marking, s in 40 | MB |
|---|--:|--:|--:|
| the delay and the ticks | 1.01 | 1.8 | 1,270 |
| … and slower to take more cores | 1.00 | 1.8 | 1,290 |
| … and garbage of 100%, with fewer workers woken | 0.95 | 0.9 | 1,450 |

**A wrong guess:** that a tick of 25 ms would make the node call for all its cores each time, and so lose the fifth that one core saves. It did change its cores four times as often as with higher thresholds, but those gained 1%. We left them.

The slice itself ran once with each build, one after the other, for 25 s with every check. That was before the loan, and before a burst was due at once.

| | clients a core | commit: median; p99 | open; first load, p99 | hot row | patches a second | KB a client |
|---|--:|--:|--:|--:|--:|--:|
| `cfea3f0c` | 16,500 | 29; 67 | 17; 40 | 86 | 16,300 | 89 |
| the delay and the ticks | 17,300 | 68; 134 | 16; 36 | 117 | 11,900 | 91 |

**That is 1.05 times, where the bound is 1.15.** Handshakes, hydration and following the log, which neither change touches, took 6 to 14% longer in the second run, so the true gain may be nearer the bound. With the loan a client took 105 KB.
The rest of the profile is flat: sending 18%, of which a third of the writes are heartbeats; hydration 14%; the engine's queue 11%; patches and the log 9% each. Fewer heartbeats and more shared views are what is left.
