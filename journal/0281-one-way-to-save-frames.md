# One way to save frames

Replaced by [1011](1011-one-pacer.md).

**Problem.** Two things delayed a patch to save frames. The *gap* grew from 10 to 40 ms with the patches a second ([171](0171-a-gap-that-follows-the-load.md)), and the
*hold* grew with the use of the link ([211](0211-holding-changes-and-three-lanes.md)). One run each had suggested that the gap bought nothing. And it stopped at 40 ms, so on
a workload where every client hears of every commit, a node short of cores had no way to send less.

**Measured.** The slice at 86ef3ec, in alternating runs on an idle 32-core VM. In the first, Postgres's flush was slow.

| | commit p50 | p99 | without the hot row | open | cores |
|---|---|---|---|---|---|
| 10 ms | 16, 14, 13 | 140, 123, 117 | 103, 49, 47 | 68, 53, 44 | 1.40, 1.37, 1.11 |
| following the load | 22, 23, 21 | 125, 134, 110 | 65, 67, 57 | 52, 65, 44 | 1.27, 1.30, 0.98 |

So the single runs were wrong, and so was I: the longer gap does save cores, 5 to 13% in each pair, as 23,000 patches a second become 18,500. What the short one
buys is 8 ms at the median, and a p99 of about 30 ms instead of 52 in the seconds that have no hot row. The p99 of everything does not move, because the
hot row sets it. On a faster, busy machine, one pair gave 23 against 50 ms without the hot row.

**Choice.** The wait is the first number and the cores the second, and a workload with no hot row pays all of the gap. So it is a fixed 10 ms (60f93c1), and
we pay those cores. `--patch-gap 40ms` buys them back.

The hold is now the only thing that follows the load. It answers to whichever is scarcer, the link or the senders, where a frame counts as 20 µs of a core. On three cores it starts
at 37,500 frames a second, and is 80 ms at 67,500. For the same longest wait a hold saves more than a gap: a client with 50 changes a second gets 25 patches
with a hold of 20 ms or a gap of 36. A burst used never to be held. One that follows another within a hold now is, since that is no burst but the usual load.

I first counted a frame as 25 µs. A workload with 34,600 deliveries a second, spread evenly over its clients, then had its median raised to 22 ms to save 3% of
its frames. A hold pays only where the same clients are busy, and the node does not look at that.

**Why the hot row is no faster.** I timed eight bursts to 10,000 sockets inside the node. The commit reaches the loop in 4 to 9 ms. Making the patches takes 9 to 25 ms,
beside the senders, and the last write ends 38 to 58 ms after the first patch, with all three cores busy throughout. That is about 13 µs a socket, and a kernel profile has
it spread over TCP, half of it the receiving side, which loopback charges to the sender. Batching the system calls could save only their entry, which hardly shows. It needs more cores, or fewer clients on a node.
