# 1220. Where a crowd's time goes

**The problem.** The 3,300 clients of a killed node took 15 to 26 s to be current again, against a bound of 3 ([1100](1100-what-a-crowd-waits-for.md)). Their own work is 8 s of a core, and the survivor has three.

**We can now account for the time, but we have not shortened it.** The largest item that we could remove was the collector, and removing it lost.

## Most of the 15 to 26 s was the machine

Those runs shared their VM with a slice. On a VM that ran nothing else, nearly the same code (`208b6a17`) took **6.4 to 8.0 s**, and no dial timed out.
The crowd gets what the steady work leaves, and that is the difference of two large numbers. If cores are a quarter slower, the crowd has half as much time, and more to do in it.

## The sum

A private build of the lab cut off a fifth of one node's 16,666 clients for 2.5 s, and then let them all dial. That gave a dozen crowds in one run, with other settings for each.
The node had three cores to itself on a **busy, shared machine**, where a crowd took 8 s to over 14. These are cores, from profiles of a crowd's first 5 to 8 s.

| | cores |
|---|--:|
| connected clients: writing 29,000 frames a second | 0.48 |
| … making their patches, and repairing views | 0.38 |
| … ticks, clients' writes, their messages, heartbeats and merges | 0.37 |
| the engine's queue and its lock, for them and for the crowd | 0.38 |
| handshakes; hellos | 0.34; 0.20 |
| compiling and hydrating, of which ordinary opens are a quarter or more; first patches | 0.37; 0.05 |
| writing records | 0.05 |
| the collector | 0.28 |
| Go's scheduler, and the rest | 0.08 |
| idle | 0.2 |

Each row is typical of four profiles, so they add up to a little over three. The idle time comes only while clients load. We believe that it is the engine's lock, on which a trace of the first 3 s has workers asleep for about as long.

So the crowd gets about one core, even with its hold of 140 ms.
With all three cores, and half a second until the first dial, it would take 3.1 s. **No order of work meets the bound.** Frames and resumes must both cost about half.

The 5.6 s of 1100 was no better design. Its timeline shows 1,200 to 1,450 clients loaded a second between collections, where we saw 250 to 700 with the same turns. We believe that its host was faster.

## No collection during a crowd: lost

A collection stops the line for about a second, and a crowd meets two or three. So we let the garbage reach four times the live heap beside a crowd, within an eighth of the free memory (`27188234`).
On the busy machine that seemed to gain. Four crowds with collections took 11.4 s or more, and most of the others 8 to 12.

Then both ran in turn on a quiet, fresh VM, by `scripts/measure.sh crash --tls --scale 0.2 --commits 3000 --warmup 15 --seconds 36 --states 5 --spot-checks 5`. No answer was wrong.

| | before | no collection, with most of the changes below |
|---|--:|--:|
| seconds until the last client is current | 8.0; 6.7; 6.4 | 7.5; 10.2; 7.0 |
| the others' p99, ms | 256; 202; 193 | 339; 421; 206 |
| resent | 11.0%; 10.4%; 10.3% | 10.8%; 11.5%; 10.7% |
| the nodes' memory, MB | 1,617; 1,606; 1,591 | 2,164; 2,285; 2,150 |

Collecting costs 2 to 4 ms for each MB of garbage. In a small test, touching a fresh MB cost 0.7 ms, and once 3.6 ms in huge pages, presumably as the host had to find them too.
We believe that this is why a fresh VM gained nothing. **We took it out.**

## What we kept

**Shares go by the cores that a node gets.** A late node allowed 400 handshakes a second for each core that it could see. It now counts those that it has lately had, and allows fewer as it gets later still.
The pacer had the same fault: a node that got one of its eight cores looked nearly idle, and held a change for 40 to 80 ms in place of 140. A line of half a second now shows it to be at work.
A test also showed that a late node began only one handshake at each look, however many cores it had.

A node that took itself to have eight cores ran on two, which it shared with other programs, with 7,000 clients. Six crowds of 1,740 came in turn with these rules and the next two, and six without.

| medians | without | with |
|---|--:|--:|
| the others' p99, ms; the worst | 500; 2,838 | 308; 990 |
| seconds | 5.2 | 4.5 |
| cores that the node got | 1.4 | 1.6 |

The last row may explain the seconds, and a part of the p99.

**A slow line lengthens the hold,** to 400 ms once its first client has waited for 7 s. Patches fall from 25,000 to 16,500 a second. On the busy machine seven crowds took 9.2 to 11.8 s with that, and three took 12.0 s or more without.
It began from 3.5 s there and in the quiet runs, where it is the likely cause of the others' 339 and 421 ms. So it now begins from 5.5 s, which should leave a crash of 8 s alone.

**A record that falls due beside a crowd waits,** once, for 10 to 20 s. That took 0.05 of a core out of the profile.

**A node at work does not stop to give back over 256 MiB.** `debug.FreeOSMemory` of 1.2 GB stopped ticks for 1.5 s, and another time left the node 2 s behind. The runtime gives back about 25 MB a second by itself.

**Huge pages are gathered on a busy node too.** Gathering waited for half a second without a backlog, which a busy node never has. One had 3% of its memory in huge pages. It now waits only for a crowd, and takes an eighth of a core at most.
We have no figure for this alone.

**The kept code has had no run on a quiet machine.** On the busy one, `4713ffbc` took 14.9 s, with the others at 1,614 ms and 13.7% resent. Its p99 was 225 to 459 ms before the kill, and the lab itself lagged by 490.
6,000 clients with an RSA certificate came back to one core in 27 and 26 s, against 24 and 25 before these changes.

## What made no difference, or lost

| | |
|---|---|
| 32 or 48 turns to load, in place of 96; arrivals due after 20 ms; full turns while handshakes wait | within the noise |
| 200 turns; two handshakes at once | 11.8 and 10.9 s, beside 8.1; one crowd each |
| fewer threads on a node that gets few cores | three crowds of three took over 14 s, against three of eight; spinning on the engine's lock rose to a tenth of the time |

**Not built,** as each is 2% of a resume or less: growing an arrival's stacks at once, and reusing the tables of its keys.
The share resent follows the time. It was under 10% whenever half of the crowd was back within 3 s, at a quarter of the commits.
