# Overload, attacks and upgrades under the one controller

## Three times the load

**Problem.** A node with one core served Tallyboard at twice its usual load. At three times, deliveries fell from 30,800 a second to 20,600, and it dropped over half of its clients.

Each column is one run of `levada-lab run --node-cores 1 --churn 0.015 --warmup 10 --seconds 30`, with `--scale 0.025`, `--clients 5000` and `--commits 300` multiplied. Each had five cores of a busy machine to itself.

| | controller, 2× | 3× | … with slabs, the pacer and a mended lab, 2× | 3× |
|---|--:|--:|--:|--:|
| deliveries a second | 34,900 | 30,300 | 36,300 | 42,300 |
| … in the last ten seconds | 33,000 | 20,000 | 35,000 | 37,000 |
| commit to client, p99, s | 1.5 | 47 | 0.8 | 1.4 |
| connections dropped; all misses | 0; 0 | 2,781; 4,134 | 0; 0 | 0; 0 |
| told to come back | 0 | 1,640 | 0 | 1,133 |

At three times the node keeps its clients, and takes in fewer than leave. So it sinks from 15,000 to about 9,500, which is what its core can serve. The others wait in [the line](1051-one-controller-for-arrivals.md), or are told to come back.

**The collapse was partly the lab's.** We first blamed the node for the second column. But its load process lagged by 16 s, and had spent 36 s in `connect`.
Linux gives connections even ports first, and searches all 14,000 of those before it takes an odd one. The stalled clients took their node for silent and dialed again, which stalled them further.
A load process with over 10,000 clients now dials from two addresses. The first figure above had the same fault, so we do not know how much of its fall was the node's.
The node did stand 6 s behind twice in that run, at the pace of its collections, and with slabs it no longer does.

## A flood of dials

**Problem.** The controller at first signed for the newest handshake, as the gate before it had. With the scenario `strangers`, honest dials then timed out.
A stranger dials again as soon as it is refused, and so is always newer than whoever waits. Holding handshakes back on a late node made that worse.

- Handshakes now go in order, and only those that have waited for 1.5 s go last. That keeps what newest-first was for: in a line that never ends, each signature still comes in time.
- A late node gives handshakes a fifth of its cores. Only one that is 2 s behind cuts that to a twentieth.
- A user who has asked for a turn to load within 2 s is passed by the others, for up to 2 s.

| `lab/known/k4.sh`'s run: the longest, s | first load | open | commit | honest waits over 1 s |
|---|--:|--:|--:|--:|
| newest first, on cores shared with other work | 4.2 | 1.7 | 1.0 | 270, and 5 dials timed out |
| now, on five cores of its own | 1.4 | 0.8 | 0.5 | 5 |
| the same again | 2.0 | 1.3 | 0.6 | 44 |

The first row is no fair comparison. **K4 stays open.** No honest query was refused, and every long wait began in the attack's first two seconds. Queries of connected clients are late then too, so admission alone cannot end it.

## Clients that leave a starved node

**Problem.** On a machine that is short of cores, a few clients took their node for silent ([P51](bugs/P51-heartbeats-withheld-for-a-moments-lateness.md)). We suspected that their frames had arrived and not been read.

That was one cause. The Go client ran its timers at any step, also while frames waited in the kernel or in its own queue. It now looks at both before it gives a node up, or lets a spare take over, and so does the lab's thin client.
The TypeScript client already gave waiting frames a last call.

| everything on three cores, shared with other work; one run each | before | after |
|---|--:|--:|
| a rolling restart under 4,000 clients: dropped | 254 | 6 |
| … the load's own lag, p99, s | 2.1 | 1.4 |
| the migrations of `lab/known/p51.sh`: dropped | 15 | 6 |
| … heartbeats that the nodes withheld | 95 | 17 |

The machine was less busy for the second runs, so the table overstates the gain. **All four runs failed, and P51 stays open.** A node that is starved for over a second withholds heartbeats on purpose, so that its clients leave.
That is of no use when every node is starved, but no node can tell that from its own lateness. We did not make a starved node refuse spares, since a drain uses those too.

## An upgrade beside a long job

**Problem.** An upgrade ends the epoch, and the next one's slot waits for every open transaction that has written. Beside a job of 60 s on an unsynced table, all clients stood still for 59 s.

The upgrade now waits for such transactions first, while the earlier release goes on serving. It waits for at most three generations of them, and not at all if no tailer holds a slot.

**That does not meet the bound of 1 s.** The upgrade from `ee4c080f` still begins an epoch, and so every node copies the tables again: 2.6 s in `make upgrade`, and minutes at the target.
This release changes the notes, the publication and the event triggers, and tailers of both releases would have to agree on all three within one epoch. A later release that changes only functions could keep its epoch, if the script stopped dropping `levada.epoch`.

## A rolling restart

We changed nothing in the drain itself, and have no run of one on quiet cores. The runs above handed over about 6,000 clients each, and stalled some for 5 to 7 s, on cores that the nodes shared with the load.
A third, whose load lagged by 3.8 s, dropped 9 clients and stalled some for 11 s. None had a wrong answer.
