# 3521. The link's pace on trial

**The problem.** On eight machines the hot row took 596 ms, of which its frames waited 64 ms for the link on average, and 300 at p99. Nodes paced themselves to 15,000 to 44,000 writes a second. We suspected that [the pace](0210-a-pace-that-listens-for-the-queue.md) was too timid, and that other packets crowded the hot row out.

**Both guesses were wrong: the pace is within a tenth of what that link can carry.** But it failed with distant clients, whom no run has had.

## On a real link

A program used `net/egress` alone, as three nodes on one machine of 8 cores. Each had 8,300 sockets to another machine and 6,500 ordinary frames a second. Every 1.5 s, three quarters of the sockets got a frame, under each of eight rules in turn. Four threads on each machine spun for two thirds of the time.
The *allowance* is how late probes may be, as the time of so many writes. Figures are the least, the median and the most of seven tries.

| pace of each node | allowance | last frame arrives, ms | dropped by the sender's machine |
|---|--:|--:|--:|
| found by the node: 26,000 to 46,000 | 300 | 230; 255; 291 | 0 |
| the same | 150 | 248; 273; 327 | 0 |
| 20,000 | 300 | 328; 329; 335 | 0 |
| 30,000 | 300 | 231; 243; 307 | 0 |
| 64,000 | 150 | 204; 230; 267 | 0 |
| 64,000 | 300 | 207; 239; 255 | 0 |
| 64,000 | 600 | 214; 267; 463 | 0; 61; 157 |
| 45,000 | no probes | 223; 392; 566 | 0; 846; 6,356 |

With nine such threads the order was the same. So 19,000 frames take 200 ms of this link and arrive within 230, and one that is lost takes 200 more. A hot row of 450 ms needs its commit to be at every node within about 170.

## The other packets

| suspect | finding |
|---|---|
| 72,000 segments a second on each machine | Two fifths are the node's. The rest are those of the machines' tunnel, which is TCP too. |
| held changes | They already leave in the hot frame, and later ones wait behind the burst ([2562](2562-a-burst-goes-first.md)). |
| heartbeats and answers | About 3,500 a second on each machine, or 4% of the link during a burst. A frame already stands in for a heartbeat. |
| 100 to 500 resent segments a second | Half were needless: the frame had arrived, and its acknowledgement was lost. Over three runs, one machine of the load dropped 368,000 outgoing packets, and one of nodes 40,000. |

So the hot row's last client often waits for a full machine of the lab's. In most tries, 90% of the nodes and the last one finished within a few ms of each other.

## Distant clients

We simulated bursts every 5 s on a link of 100,000 packets a second with a queue of 2,000. The earlier test had only one endless burst.

With round trips of 100 ms, the queue shows only when the burst is nearly over. Lateness then counted for nothing, while the acknowledgements of earlier frames raised the rate in every round. So it rose to its ceiling and stayed there.

- Lateness now lowers the rate if the late probe was *written* in a burst, whenever it shows.
- Steps up shrink with the round trip.
- One write in eight is a probe, in place of one in 32, and eight must be late, in place of three. The allowance is 250.

| lost, of all frames of bursts | before | after |
|---|--:|--:|
| three nodes, round trips of 75 to 150 ms | 40% | 0.5% |
| five nodes, 40 to 80 ms | 17% | 1% |
| five nodes, under 2 ms | 8 frames in 30 bursts | 0 |

**An allowance of 150 lost nothing at all,** and we nearly kept it. But with acknowledgements that were 16 ms late at random, it took jitter for a queue, and a burst took 455 to 550 ms in place of 240. With more probes it takes 190 to 240.

Through a shared token bucket on one machine, with 60,000 packets a second, three or five nodes took 211 and 222 ms before, and 215 and 220 after. With a queue of 1,000, three nodes lose 2 to 3% either way. The new rule has met distant clients only through a device that delays packets, which found [a bug](bugs/FAR1-a-later-frame-made-a-probe-late.md).

In the lab, 8,000 clients on a link of 20,000 packets a second had their hot row after 347 ms under both rules, for a floor of 300. The new one stopped 61 times, and the old one 95.
Asking the kernel about probes took 1.9% of that node. With only one probe in each batch between bursts it took 1.8%, and the simulation lost more in stalls, so we kept them all. Steps up of 10 or 20% gained a twentieth on a link that stalls, and lost more packets with five nodes.

**Not built:** slowing down for loss. A link that drops without queuing still gives no signal, and neither does one slow receiver among many. Lost acknowledgements, which delay nobody, would slow the hot row too.

## What a write costs

On loopback the senders took 23.5% of a node, and 20 of those were within `sendto`. Over half of that is the receiving socket's work, and waking its reader. TLS took 1.6%, and the queue and its locks the rest. On separate machines the senders took 9.5%: 6.2 in the kernel, and 1.6 for TLS.
A write sets no deadline, switches no goroutine and allocates nothing. So the 19 µs beside a bare send's 11 are a cold cache and a reader that is woken, and we changed nothing. Only fewer frames help ([3520](3520-a-delay-ends-with-a-tick.md)).
