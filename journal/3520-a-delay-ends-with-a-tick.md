# 3520. A delay ends with a tick

**The problem.** On eight machines the pacer's delay was 48 ms of a commit's median of 146. A shorter delay costs frames, and frames are a third of a node. So we looked for waits that save no frame.

## Method

A node wrote down when each client had news, and we replayed that under other rules. That was Tallyboard at scale 0.1, with 8,000 clients and 900 commits a second. The replay of the old rule gave 13,450 frames a second, where the node had sent 13,180.
For the full size we drew Poisson changes by Tallyboard's shares of 20,000 projects, with ticks 22 to 34 ms apart. That gave 7,800 to 8,000 frames and 14,200 to 14,900 deliveries a second; a node of the eight machines had 7,600 and 14,900.
Waits are the pacer's alone, for each delivery, in ms. The median is taken with the other waits spread over 50 ms.

| rule, at full size | frames a second | mean | median |
|---|--:|--:|--:|
| no delay | 11,400 | 0 | 0 |
| the old one: 100 ms, if changes are under 400 ms apart | 7,800 | 45 | 40 |
| … with 50 ms | 9,400 | 23 | 22 |
| 150 ms from the client's last patch, ending with a tick | 7,800 | 40 | 22 |
| until the waiting changes times their distance reach 300 ms, ending with a tick | 7,700 | 39 | 22 |
| by the root of the changes' distance, ending with a tick | 7,800 | 35 | 22 |
| 100 ms if changes are under 200 ms apart, ending with a tick | 7,800 | 37 | 22 |

**Our wrong guess** was that a cleverer rule would win. The second and third of the new rules are the best for Poisson changes in theory, but once ticks have merged 25 ms, all lie on one curve. The last four rows end with the *nearest* tick, which may be after the 100 ms.

Two things did gain, and we kept the old rule with both:

| in a second draw | frames a second | mean | median |
|---|--:|--:|--:|
| the old rule | 8,000 | 45 | 40 |
| **ending with the last tick that fits into the delay** | 7,970 | 37 | 29 |
| … and only if changes are under 300 ms apart | 8,060 | 35 | 22 |
| … under 200 ms | 8,220 | 32 | 22 |

- **After its last tick, a delay buys nothing.** So when a round's repairs are done, all patches that would fall due before the next tick are queued. The next tick is taken to come after the gap that the node has asked for. A mean of the real gaps would be wrong for ten commits a second at random times: it would end every delay at once, and double the frames.
- **A client with three to five changes a second** is a seventh of the wait, for 3% of the frames. It is now delayed only as the node's cores or link go from a fifth to half full.

## On a node

One node switched the first change on and off every 5 s, ten times, with 8,000 clients and 640 commits a second, on a shared machine.

| | patches a second | from tick to patch, mean | commit to client, median of most seconds |
|---|--:|--:|--:|
| off | 10,600 to 11,200 | 59 to 62 | 80 to 90 |
| on | 10,900 to 11,300 | 51 to 53 | 64 to 76 |

Three other apps ran in the same way with both changes, at scale 0.1 with 5,000 clients, in four turns each.

| | patches a second: off; on | from tick to patch: off; on |
|---|--:|--:|
| Quaydesk, two runs | 5,260; 5,000 and 5,630; 5,560 | 30; 19 and 38; 22 |
| Parleyhall, whose load swings by half | 2,750; 3,030 | 11; 12 |
| Roarstand | 28,100; **30,700** | 110; 89 |

Roarstand pays for its shorter wait. Its patches are bursts that wait 10 ms for their turns, and we think that they had often taken a further tick along meanwhile.

A longer delay is the way to fewer frames: 125 ms saves 5% of them, or under 2% of a node, and adds 10 ms to the median and 27 to the p99. We left it at 100.
