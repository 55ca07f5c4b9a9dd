# 3643. A slow node cedes a part of its share

**The problem.** [On five machines](3642-the-bounds-at-full-size.md), one needed 1.5 times the cores of the others for the same work. It was 90% busy beside four that were about 65%, and was last in 28 of 29 hot rows. Yet it kept 96% of their clients.
A node sends its arrivals away only while it has been late for three rounds in a row. This one was late at each burst and well between them. As soon as it was below its equal share, placement filled it again.

## The design

A node remembers. In each round in which it is busy, and at most a third of the others are, it cedes 2% of its share, up to half. In each other round it takes back 0.2%. So it settles where it is busy in about one round in ten.
It tells the others that part with its load, and all divide the clients by those weights. Placement and steering already go by shares, so nothing else changes. Earlier nodes ignore the field.

It cedes only while its clients are within a tenth of its share. A node that is filling up is busy for that reason, and one far above its share has yet to feel its last steps.

| option | why not |
|---|---|
| Measure the machine's speed, or its idle time | A node cannot see what its host or its neighbours will leave it, and a container hides the machine. Being late is what matters. |
| Remember a number of clients | One busy moment while a node fills would hold it at that number for minutes. |
| Hand connected clients over | That costs another node a second load of each. Arrivals move half a percent a second for nothing. Without arrivals, nothing moves. |

## Numbers

Three nodes of one core had 15,000 clients of Tallyboard at scale 0.1, with TLS, and a spinning process shared the first one's core. Each run measured 40 s after 70. Eight VMs each ran both builds, half of them in either order.
The builds were `1d61c96d` and `acfcc814`, which also has two small savings of cores. Each cell is without, and then with.

| the slow node's clients | commit, p99 ms | hot row, median | first load, p99 |
|--:|--:|--:|--:|
| 4,864; 4,228 | 2,714; 1,798 | 843; 523 | 4,096; 1,919 |
| 4,937; 4,689 | 1,512; 1,685 | 790; 546 | 2,656; 2,004 |
| 4,973; 4,692 | 1,218; 1,272 | 412; 440 | 2,233; 1,328 |
| 4,928; 4,821 | 523; 773 | 304; 318 | 1,218; 664 |
| it ceded nothing | 622; 362 | 354; 354 | 807; 825 |
| it ceded nothing | 535; 162 | 256; 193 | 981; 103 |
| it ceded nothing | 279; 220 | 298; 298 | 583; 339 |

The eighth VM was overloaded. With the change, its slow node kept 3,102 and there were 115 misses. Without, there were 973 when we ended the run just before its report.

**So first loads gain a quarter to a half, and no gain in the p99 is shown.** The last three rows say how noisy these runs are.
At full size, the slow machine had 11% fewer clients after three minutes, and was last in 18 of 32 hot rows. Their median fell from 1,545 to 1,218 ms, but the p99 rose from 1,244 to 1,387, on busier hosts. That is one run of each.

We kept it for the first loads, and because it acts over minutes, which these runs cut short. In a model, a node that is late at bursts goes from busy in 40% of the rounds to under an eighth.
