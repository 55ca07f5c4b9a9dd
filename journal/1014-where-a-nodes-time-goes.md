# 1014. Where a node's time goes, and why the clients did not double

**The problem.** The flat engine cut a client's memory to a quarter, but a core serves hardly more clients than before. The aim was twice as many.
We took the largest removable costs in a profile. **Together they gained about 4%, and the aim is missed.**

All runs are Tallyboard at scale 0.1, with 10,000 clients, 900 commits a second and TLS, for 20 or 30 s under the profiler. The node had three cores of its own, on a **shared machine** whose other cores were overloaded.
Its use moved between 1.05 and 1.30 cores with the machine's speed. So compare shares and counts, and not cores.

## What each change gained

| change | gain by itself | price | kept |
|---|---|---|---|
| Collect at 50% of the live heap, for 35% | three tenths fewer collections | 3 KB a client | yes |
| Reuse the buffers in which the SQL of writes is built | that SQL's share of the garbage fell from 24% to 16% | | yes |
| … both together | a collection every 6 s for 4; marking and write barriers fell from 8.5% of the node to 4.7% | | |
| Fetch the user's count of unsent bytes with the rest of a patch's memory | 0.7%, which was one cache miss for each patch | | yes |
| Counts by key, for sets of up to 512 rows (`d9a8cd50`) | `Maker.Diff` fell from 8 and 9% to 4.8 and 5.6% | 12 KB a client | no |
| The same for sets of up to 64 rows, in five bytes a key (`f8ba7f28`, with that limit) | to 6.9 and 8.2%, which is within the noise | 1 to 2 KB | no |
| Four of Go's processors during a collection, so that one thread marks and the others need not take turns | none seen | | no |

**We guessed 5 KB for the counts** ([1012](1012-reference-counts-again.md)). They took 8.8 KB in tables that were often half empty, and the collector's room grows with them. That made 66 KB a client, for 54 without.
Apps with long shared lists would pay more, and some are at their bound already. A kilobyte of room for garbage buys about three times as much as a kilobyte of counts, and needs no code.
Counts outside Go's heap, for busy clients only, might pay. We did not build those.

## Each stage against its floor

The node made 21,700 patches, 2,600 heartbeats, 1,370 hydrations and 2,550 repairs a second, and took 50 arrivals and 146 writes. The floors of sending are measured ([1010](1010-what-a-delivery-costs.md)), and most of the others are estimates.

| stage | share | ms a second | µs each | floor, µs | floor, ms a second |
|---|--:|--:|--:|--:|--:|
| `sendto` | 26% | 329 | 13.5 | 9 to 11 | 245 |
| sealing, and the rest of the senders | 6% | 78 | 3.2 | 0.8 | 20 |
| making patches, of which the search of other sets is half | 12% | 149 | 6.9 | 0.5 | 11 |
| the workers: starting and ending tasks, the lock, freeing rows | 14% | 171 | about 6 | 0.5 | 14 |
| hydration and repair, with freezing | 11% | 141 | 36 | 5 to 6 | 21 |
| the follower, with routing | 5% | 58 | 65 | 14 | 13 |
| reading, decoding and compiling requests | 6% | 75 | 40 an open | 3 | 6 |
| clients' writes | 5% | 59 | 400 | 50 | 7 |
| marking, without the write barriers | 4% | 49 | | | 0 |
| handshakes and upgrades | 2% | 28 | 570 | as measured | 28 |
| records | 2% | 25 | 280 | 40 | 4 |
| Go's scheduler, and the rest | 7% | 89 | | | |
| **all** | | **1,251** | | | **about 370** |

**The frames stop the doubling.** 20,000 clients a core allow 500 ms a second here. The kernel's sends, sealing and handshakes took 390 of those as measured, and 290 at their floors.
So the other 860 ms would have to become 110 to 210. They are spread over a dozen stages, and the hottest functions of each wait for memory that the caches do not hold.
Fewer frames need a longer hold, which the p99 has no room for. We did not try ticks that are further apart, for the same reason.

## The waits

The median was 29 to 31 ms in every run after the first change. Without the hot row, the p99 was 57 to 61. **With it, the p99 was 73 in the run of the code that we kept, against a bound of 70,** and 68 to 95 in the others.
Before these changes it was 67, 76 and, in our own run, 140. There the bad seconds came every 4 s, as the collections did.

A collection still lasts 0.15 to 0.35 s. Two of 30 hot rows took 195 and 201 ms in place of 70, at about the times of collections. So a long run will still have hot rows of over 150 ms.

## An idle node held changes

One client with 100 commits a second, on an idle node, had come to wait 25 to 35 ms at the p99. The pacer ([1011](1011-one-pacer.md)) had two causes in it.
An idle node used three tenths of its budget. And any use of the cores raised the hold, even if holding could spare none of that work, as after the loading of other clients.

Now an idle node holds nothing, and the cores count only as far as the node makes 250 to 1,000 patches a second. The slice makes twenty times that, so its hold is as before.

| `lab/ceilings bulk`, idle, two runs each | median, ms | p99, ms | the node's cores |
|---|--:|--:|--:|
| before | 10.8; 9.0 | 25; 28 | 0.06; 0.08 |
| after | 1.4; 1.4 | 3.2; 3.6 | 0.07; 0.07 |

The price is that a client of an idle node can get a patch for every tick, which is 200 a second.
