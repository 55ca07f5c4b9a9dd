# Telling clients where to go

**Problem.** A client that is sent away picked its next node at random. In a rolling restart of 15 nodes under 200,000
clients, that piles the clients on the nodes that have not been restarted yet. They reached their limit of 17,700 sockets
while restarted ones had 900 to 4,000. A full node told clients to wait 2 s, three such nodes overflowed their machine's
link, and 16,309 clients were dropped. Shedding hardly helped: only one move in fourteen landed on the empty node.

**Choice.** The error that sends a client away may name a node. A node does not know its public address, so it takes the
`Host` that most of its clients ask for, and gossips that with its load. A client follows the hint only to an address
that is in its own list, so a wrong or forged one can unbalance, but not redirect. Behind a load balancer it does nothing.
A full node now asks for 250 ms, since the next one probably has room.

**The first version was worse than none** (`ee1f7b3`). It sent everyone to whichever nodes were below their share. In a
rolling restart that is one node, which was sent 1,300 clients a second and could load about 300. Up to 32,000 clients
stood in line, and some were without news for 100 s. We had thought of a node's room as sockets, and it is also time.

**Now** (`035907a`) a draining node spreads its clients over all the others, with three times as many to an empty one as
to a full one. All nodes together shed about 200 clients a second towards any one, and none while more than 200 wait there.

**Checkpoints** had the same blind spot. A machine that came back empty took its three copies from random nodes: 32 s
from an idle one, and 117 s and more from those whose links were full. A node now asks its own machine first, then nodes
with no clients, and a node with no clients sends at full speed.

**Next host.** Three nodes share a machine, so for one client in seven the next address was on the dead machine too, which
costs a timeout of 3 s. Clients now order their addresses so that neighbours differ. That was calculated, not measured.
