# 3360. A slow node keeps its clients

**The problem.** At full size a slow machine was worse than a dead one. A host took half of one machine for seven seconds, and 17,000 clients dropped their sockets, to wait in other nodes' lines.
On one machine, a node that ran for a fifth of the time lost nine tenths of its clients. They waited three to five times as long as clients that were made to stay.

There were two ways out of a live node:

- **It fell silent on purpose.** Under a third of a core, it withheld heartbeats from any client whose message or drop was 1.2 s late, delayed its patches, and closed its socket. That was meant to keep promise 12, that a closed query is dropped on time.
- **Its clients won their races.** An active client looks for another node when a frame is 600 ms late. That node asked only whether it was well itself, apart from one wait of 2 s.

## The design

A client cannot tell a slow node from a dead node or a dead path, but the node that it races to can. Nodes send each other a pulse five times a second.

| the client's node | its pulses | the race |
|---|---|---|
| is dead | have stopped for 1.5 s | is won, as before |
| is well, behind a dead path | say that it is punctual | is won, as before |
| is slow | are overdue, or say that it is late | waits, until one of the other two holds |

So a node must say that it is late before any race can reach another node. It does so from 250 ms on: the 600 ms, less the 350 that a pulse may be old. A seeded test checks that order.
Lateness now also counts the frames that a sender has in hand, and the wait for a core. A host takes single processors, so one sender can stand still while the pulses go on.

All of that is on the nodes, so it serves earlier clients too. Nodes now watch each other under `--no-spares` as well. The clients changed in two ways:

- A race no longer cuts a hand-over short. The next node would have served the client no sooner.
- A hand-over's dial names no node, so it does not wait. An earlier client's looks like a race, and for its sake a dialed race waits for at most 2.5 s.

We first used the same 250 ms where a node refuses spares for its own lateness. Nodes that paused for 300 ms in each second then took no hand-over at all. That refusal is back at 600 ms, and is only for races.

A client still leaves after 4.8 s without any frame, as promise 34 says.

## Closed queries

The count of cores, the withheld heartbeats and the delayed frames are gone. A node that is short of time closes one kind of socket: one whose closed query may still be synced 2 s after its grace period.

**We first left out input that is read late,** since the promise counts from when the node hears of a close. The lab's checker counts from the sending, and with nodes on a hundredth of a core and a grace of 4 s it found 6 to 9 late drops in each of four runs.
Taking the time of arrival from the kernel was not enough, since a later ping hides it. Now a late node also notes input that waits. It lets a client go if the time of a close is in doubt by over 2 s, or if input has waited for a whole grace period. Three runs then had no violation.

## Measured

Three nodes of one core each, with TLS. One is stopped for a part of every 100 ms, for 10 s. These are single runs on a shared machine, and the load had only two cores, so trust the counts more than the waits.

| clients; the node runs for | before: connections dropped; worst p99 | after |
|---|--:|--:|
| 12,000; 15% | 1,087; 6.9 s | **0; 4.7 s,** and 0; 4.4 s |
| 15,000; 20% | 2 misses; 3.0 s | 1 miss; 1.3 s |
| 15,000; 10% | 4,560 misses | 619 misses |
| 9,000; 5% | | 205; 10 s, with 911 handed over |

A miss is a dropped connection or an update that came too late. At a tenth of a core and less, some clients hear nothing for 4.8 s, and rightly leave.

## What it costs

- If a client's path breaks while its node is late, it leaves after 4.5 to 4.8 s, and not after 2.
- If a node dies during a hand-over, the app hears of that after up to 4.8 s. Its rows come no later.

## Drops with no fault

Most runs at full size dropped a few connections with no fault. We could not run that size again. Two causes are closed here: a sender that stands still, and a socket that began to rest while its session was busy and not reading.
A third stays. Three lost packets in a row are a path that is dead for 2 s, and promise 34 has the client leave.
