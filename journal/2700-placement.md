# 2700. Placement

**The problem.** With clients at random, nearly every project is open on nearly every node. Each node hydrates and repairs the same views, and keeps the same rows.
An earlier trial chose one node's clients by hand, and gained a fifth in clients a core and a third in memory ([1054](1054-affinity-and-spare-sockets.md)). We wanted 1.45 times the clients a core of `cfea3f0c`, where the code had 1.17, and 100 KB a client.

**The outcome.** Memory meets its bound, and cores do not. With a new device every 200 s, the second handshake of each arrival costs what the engine saves.

## The design

**Circles.** A user's circles are the values by which the read rules grant rows: a claim that is compared with a column, or the user's rows in a table that a rule joins.
They are read from the copy with one small view each, which is itself under the read rules. That takes 0.4% of a node's time.

| the key could come from | why not |
|---|---|
| the gates of the client's queries, as 1054 planned | A gate reads rows that its user may not, and a changed piece would tell of them. It is also known only once the client is being loaded, so a wrong node would pay for most of a load. |
| the queries' params | A user chooses them, and they change with each page. |
| the smallest value, as 1054 planned | That guesses from values. In Tallyboard it is the largest project. |
| counting members in the copy | It needs no talk between nodes, but a claim has no rows to count. |

**Pieces.** Every 2 s, each node reports its 1,024 largest circles, by connected users. A piece is a thirty-second of a node, or about 400 clients on the target.
The key is the user's largest circle whose pieces would be on at most half of the nodes, since smaller circles tend to lie within it. It is divided by the user's next circle, so that those stay whole.
A user with no such circle has no piece. Nor has one whose kind of circle is mostly of one user, as with personal workspaces.

**Two nodes.** Rendezvous hashing gives a piece its best node, and its best on another machine. An arrival goes to one of them, at odds that favour the emptier, and stays where it is if both have too many.

**The fallback is bounded.** By pieces alone, a dead node's clients would reach the survivors with a standard deviation of a third, by calculation. So a node names no other as the fallback of more than 1.1 times an equal share. The rest get their piece's next node.

**Only a client that has never had a place is sent to it,** before any view is opened. One that resumes after a death would otherwise be sent to the dead node, which still looks well for a moment. Devices store their place.

## Simulated

The real placer and balancer, with 200,000 of Tallyboard's clients on 15 nodes and five machines. `internal/session/place`'s tests do the same at a smaller size.

| | projects open on a node, as a share of random | the busiest node: clients | … deliveries |
|---|--:|--:|--:|
| even in clients only | 0.22 | 1.004 | **1.28;** 1.42 on 25 nodes |
| a node takes no more of a vast circle once it has a sixteenth of a piece too many | 0.26 | 1.005 | 1.04 |
| **… once its excess makes 1/128 of its deliveries** | 0.26 | 1.005 | 1.055 |
| … 1/32 | 0.25 | 1.006 | 1.10 |

**Our first version balanced the wrong thing.** The members of the few largest projects get most deliveries. They are placed by a smaller project, and so came in lumps of fifty, about twenty to a node.
1054 had expected 1.03. We noticed only because the node that we benchmarked had 7% more deliveries than a random one.
The first cure failed on nodes of 1,000 clients: most circles were then vast, the slack was one user, and 0.90 of the projects stayed open. The bound in deliveries does not depend on the size.

When a machine dies, the busiest survivor takes 1.13 times the mean, and must open 4% of its newcomers' projects. That is with 15,000 clients.

## One node of the target

`scripts/measure.sh slice --tls`, three times each in turn, on an idle machine. The placed node had the clients that the simulation gave one of 15, by the first row above. It also turned away 60 new clients a second, as each node of that cluster would.

| | at random | placed |
|---|--:|--:|
| **clients a core** | 9,725; 10,840; 10,735 | 10,956; 10,849; 10,752 |
| **KB a client** | 108; 107; 107 | 77; 75; 75 |
| the engine's busy ms a second | 747; 654; 658 | 527; 533; 548 |
| rows read to hydrate, a second | 186,000 | 71,500 |
| repairs a second | 3,450 | 1,610 |
| views | 292,000 | 239,000 |
| deliveries a second | 23,800 | 25,400 |
| the hot row's worst try, ms | 244; 262; 236 | 158; 147; 174 |
| commit p99, ms | 166; 149; 149 | 143; 143; 146 |

The engine saves 120 ms a second, a tenth of the node. The further handshakes and deliveries take all of it. Views fall little, since about 15 of a client's 22 are its own, its gates, or of one issue.

## Beside its absence

Real nodes as processes on a shared machine, with five machine names. Nodes this small spend most of their time on following the log, and the machine's speed moved by a tenth between runs, so trust the counts more than the cores.
Each figure is one run, off and then on.

| | cores a node | rows read to hydrate, thousands a second | KB a client | the busiest node's cores |
|---|--:|--:|--:|--:|
| Tallyboard, 15 nodes of 1,333 | 0.247; 0.252 | 291; 194 | 137; 126 | 1.11; 1.06 |
| Quaydesk, 10 of 1,200 | 0.307; 0.320 | 383; 342 | 231; 226 | 1.03; 1.02 |
| … with half of all clients in one tenant | 0.321; 0.345 | 280; 262 | 219; 213 | 1.04; 1.02 |
| … one node with the clients of one of 15, both **at the same time,** twice | 0.364; 0.362 and 0.374; 0.379 | 49; 38 | 262; 224 | |
| Parleyhall, 10 of 667 | 0.220; 0.216 | 313; 303 | 274; 268 | 1.11; 1.11 |
| Tallyboard behind HAProxy, 10 of 800, without TLS | 0.130; 0.133 | 97; 84 | 160; 161 | 1.02; 1.02 |

Parleyhall's ten teams are too large to gather, and its users have too many channels, so only 8 clients were sent anywhere. A new client's first load takes about 7 to 13 ms longer at the median, and on a real link a second handshake's round trips.

**Small nodes gain nothing,** and most such runs used a few percent more cores. So placement begins at 2,000 users a node. These runs had it begin at 200.

| a node of 10 dies; seconds until 99%, and all, are current | off | on |
|---|--:|--:|
| killed, with 2,000 clients | 1.4, 1.5 | 1.9, 2.0; 2.0, 2.3 |
| silent, with 1,200 | 2.3, 2.3; 2.3, 2.3; 3.4, 4.0 | 2.2, 4.2; 2.3, 3.0; 2.5, 4.2 |

The machine was overloaded during all of these. In the last run with placement, most nodes stalled for seconds after the silent one had come back; we did not trace that, and the other two had no such stall.
So few clients are no crowd, and warm views gain nothing. **The last client was later with placement.** In the run that we looked at, it noticed late, as one without a spare does. A new place drops a client's spare until it is invited again, which happens to about 5% of clients in a minute; that is the likely cause.

On the target, with 15 nodes, placement and spares together took a machine's death from 57 s to 26 s, at the same cores. They were not measured apart. The crash on one machine has two nodes, which both have every piece, so placement does not change it.

**We keep it** for the memory, for warm views in a crowd, and because a device that comes back has the gain without the cost. That last gain, about a tenth, is inferred from the engine's time and was not measured.

## What stands in the way

On the target, an arrival has three handshakes: at a random node, at its home, and for its spare. They were 17% of a node's profile. The lab's arrivals are all new devices, and one that comes back skips the first.

| not built | it would gain | why not |
|---|---|---|
| The first socket becomes the spare. | about 6% of a node | The spare is where a client resumes, so its views would be cold. Recovery is the larger miss. |
| Resuming the TLS session on the next node. | the signature only | Go always does the key exchange, which is half of a handshake. Browsers keep tickets by host. |
| The client works out its own piece. | the whole handshake | It does not know its circles, their sizes or the loads. |
