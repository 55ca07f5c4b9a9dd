# A pace that listens for the queue

**Problem.** The target's headline needed a longer beat, longer ticks, one loop, `GOMAXPROCS=3` and `nice`. The pace was a
guess, 8,000 frames a second for each core, corrected only after the machine had dropped packets ([120](0120-the-link-overflows.md)).
With default flags, three nodes on a machine each claimed all of it.

**First we counted the packets,** on one 8-core VM with 40,000 clients and default flags (`93f8659`).

| a second | out | in |
|---|---|---|
| all | 58,300 | 59,800 |
| patches | 46,100 | |
| beats, `stored` and welcomes | 10,500 | |
| all else: handshakes, bare acknowledgements, the log, the records | 1,700 | |

Nearly all that comes in is one acknowledgement for each frame, which a server cannot talk a browser out of. So batching
clients' closes, or making our acknowledgements ride on other packets, could save 3% at most, and we built neither.

That VM also surprised us. It had carried those bursts with a p99 of 332 ms and almost no loss, at twice the rate that we
had called the limit. Later, five machines in one run settled at 60,000 to 150,000 writes a second, and each changed by
half within a minute. **No fixed pace is right**, and the old one had been both too slow and too fast.

**Signals that we considered.** The interface's drops come too late. Its backlog is always 0 here, as the queue is inside
the device. Nodes could find their neighbours and divide a share, but the share would still be a guess. A ping to the log
measures another path wherever there are two networks. What is left is the sockets themselves.

**Choice** (`701ea47`). One write in each batch is a probe. The kernel knows that socket's least round trip, and later whether
the write has been acknowledged. One late probe means nothing. But when the latest three are all late, they stand in
a queue that they share, so the senders stop until one is acknowledged. While a burst lasts, the rate goes up by 5% in each
20 ms without a stop, and down by 5% in each with one. Nodes on one link need not know of each other.

It must hold for real clients too. Each is measured against its own round trip. One that usually answers 20 ms (now 30)
later than its best, as those with delayed acknowledgements do, is never a probe. With no probes the rate stays at 24,000, and
if all fall silent a trickle goes on. That is tested on a simulated link, and **not with real browsers on real networks**.
A network that drops without queuing gives no signal; `frames_per_second` is still the ceiling.

| late by | machines | packets dropped a second, a machine | last client of the hot row |
|---|---|---|---|
| 8 ms | 1 | 4 to 58 | 290 to 450 ms |
| 8 ms, or the time of 200 writes if that is less | 5 | 0 | 490 to 900 ms |
| 14 ms or 350 writes; another run, between two stretches with 8 ms | 5 | 0 | 410 to 680 ms, against 470 to 740 |

The first row taught us that a queue is so many packets long, not so many milliseconds. We kept 12 ms or 300 writes.
Each stretch was 17 or 20 s, so the last row is a hint and no more. `GOMAXPROCS=3` saved 0 to 7% of the cores in
the same sweeps, and changed no wait. We dropped the plan to have nodes divide a machine's cores, and `nice` with it.
