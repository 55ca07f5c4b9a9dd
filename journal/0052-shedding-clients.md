# Giving a new node its share

Clients keep their node, so a new or restarted node stays empty unless others shed. There is no master to decide. Each node
publishes its number of clients on NATS, every 2 s or less often as nodes grow in number, so that none hears more than twenty reports a second.

The obvious rule, "shed when 15% above the mean", never fires in the case that matters: with fourteen full nodes and an empty one, each
full node is 7% above. So a node compares itself with the emptiest, and tolerates a tenth plus five times the square root of its
clients, which random placement does not reach.

The first version (01da320) acted on one round's numbers. The lab caught it shedding 20 of 1,000 evenly placed clients during a
1 s ramp: a node compared its own fresh count with the others' old ones. It now uses the lower of its last two counts, and an imbalance must last 20 s.

A shed client picks its next node at random, and may not know the empty one at all. If the emptiest node does not grow, shedding
pauses for twice as long each time, up to ten minutes. The random pick is also what makes this costly. Simulated, from 13,000 clients on each old node:

| nodes, with the new one | moves, after the first ten seconds of them | the new one ends with |
|---|---|---|
| 2 | 5,000 | 6,039 |
| 3 | 14,000 | 7,913 |
| 15 | 133,000 | 10,525 |

Each move is a resume, which resends no row but opens the views again. For fifteen nodes that is a poor rate. A client that asked a few
nodes' `/ready` and took the emptiest would cut it severalfold; that is not built.
