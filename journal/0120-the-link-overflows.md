# The link overflows

**Problem.** The first run on separate machines collapsed: 200,000 clients on five 8-core VMs, three nodes each, commit to
client 3.4 s at p99, and 118,026 dropped connections in 90 s. The nodes themselves were 12 to 43 ms behind, and had
little queued. The machines' own interfaces were dropping 10,000 to 15,000 outgoing packets a second.

A VM here sends about 55,000 to 70,000 packets a second, and takes in as many acknowledgements, through a tunnel that
runs on its own cores and queues 2,000 packets. We had calculated a pace of 40,000 frames for each node from a
measurement of 90,000 on a machine that did nothing else. With the hot row, three nodes offered 120,000. A beat that is
lost three times makes its client leave, its resume costs more than its frames did, and so on.

**Sweep.** One run of 150 s, with a temporary way to change the settings every 15 s. Nodes now ran under `nice` with
`GOMAXPROCS=3`, so that they would not keep the tunnel waiting; we did not measure those two apart.

| gap between a client's patches | pace | frames a second, a machine | packets dropped | last client of the hot row | clients dropped |
|---|---|---|---|---|---|
| 100 ms | 15,000 | 49,600 | 0 | 2.0 to 3.6 s | 1,477 |
| 100 ms | 18,000 | 49,500 | 0 | 1.3 s | 0 |
| 100 ms | 21,000 | 49,500 | 0 | 1.0 s | 0 |
| 150 ms | 18,000 | 45,100 | 0 | 1.2 s | 0 |
| 200 ms | 21,000 | 42,000 | 0 | 0.8 to 0.9 s | 0 |
| 200 ms | 25,000 | 41,200 | 443 a second, on one machine | 0.6 to 0.8 s | 0 |

Two wrong guesses. We expected a longer gap to save much: from 100 to 200 ms it saves 15%, since most clients get less
than five patches a second anyway, and a fifth of all frames are beats. And we expected a low pace to be merely slow.
It dropped clients with no packet lost: the burst lane was promised a quarter of the pace, so a beat could wait there
for longer than a client does.

**What changed** (`7c37d77`).

- The pace is 8,000 frames a second for each core that the node may use: 24,000 here, and 64,000 for one node on a
  whole machine.
- After 400 ms nothing passes a burst any more. No socket then waits longer than one round of all sockets.
- The gap grows from 25 to 125 ms as a node uses 30% to 60% of its pace. A small install never pays it.

That held, but not always: 657 clients were dropped in one warm-up, and a machine lost 12,758 packets in one second.
These VMs lose up to 1.3 cores to their host, so no fixed pace is both safe and fast enough for the hot row.

**Listening to the machine** (`acd9a72`). TCP cannot find this limit. Each socket has one frame in flight, so there is no
window to shrink, and all that lost a frame retransmit together, outside our pace. Retransmissions would be a bad signal
too: any client in a train causes them. But Linux counts what an interface drops on the way *out*, and only this
machine can cause that. The senders read the counters every 4 ms. If they have risen, sending pauses for 15 ms and slows
by a step that wears off in 20 s. [947](0947-the-target-on-the-second-engine.md) has the runs made with it.

We left the machines' queues and kernel settings alone, as losing packets in bursts is part of the problem.
