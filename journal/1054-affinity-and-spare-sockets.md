# Affinity and spare sockets: two designs that are not built

**Both have since been built,** with changes: [2700](2700-placement.md) and [2720](2720-a-spare-socket-that-watches.md).

Both would shorten the recovery from a node's death. Each needs a comparison on several workloads and real links before it is kept, and neither has had one. The figures are estimates, or come from one earlier trial.

## Placing clients that share rows on one node

**Why.** In one run of Tallyboard with clients chosen by their projects, memory fell from 184 to 114 KB a client, and hydration halved. It saves rows, but few views and no frames.
That run had the engine of `ee4c080f`. Rows are now kept once, in slabs, so the gain in memory must be measured again first.

**The design.**

1. **The node derives the key.** After a client's gates have answered, take the smallest value of the gate that most of its views depend on, such as a project's id. Hash that with the installation's secret. An app may name a claim instead.
   A client with no such gate has no key, and is placed as today.
2. **Pieces, not tenants.** The nodes report their largest keys with their load. A key with over 200 clients is cut into pieces by a hash of the client's id, so a giant tenant covers many nodes.
   With one piece for each tenant, Tallyboard's busiest node would have 7.9 times the mean deliveries; with pieces of 200, 1.03.
3. **Rendezvous hashing** orders the nodes for each piece, so no node is a master. The welcome gives the client that order's first two names, in the field that `try` uses today.
4. **A dead node's pieces move whole,** because all clients of a piece know the same second node. Its first client pays for the hydration, and the others share the views.
5. **Only a hint.** A node over its share steers arrivals on, as today, and whole pieces first. No connected client is moved for affinity alone.

Behind a load balancer the client would put its piece in the URL, for `balance url_param`. Without that setting it gains nothing there.

**What to compare,** against random placement: Tallyboard and Quaydesk, a tenant with half of all clients, Parleyhall as an app with few tenants, and a node's death. Keep it only if no case's busiest node gets worse.
The risk is the death: pieces of 200 spread a node's 13,000 clients over 14 others far less evenly than single clients do, and the slowest node sets the time.

## A spare socket, or more heartbeats

A silent machine is noticed after 2 s by active clients, and after 4.8 s by idle ones.

| | noticed after | steady cost | a resume |
|---|--:|---|--:|
| today | 2 to 4.8 s | about 70 ms a second for 13,000 clients | all of it |
| a heartbeat every 0.5 s | about 1 s | 26,000 frames a second: 260 ms, and over a quarter of a virtual machine's link for each node | all of it |
| an idle socket to the next node, on which that announces a death | about 0.5 s | twice the files, 5.5 KB a client, and a second handshake for each arrival; heartbeats could be 10 s apart | 0.6 ms less |

More heartbeats cost more than the engine's whole work on patches, so the spare socket is the one to try. The controller of [1051](1051-one-controller-for-arrivals.md) would count its handshake at ordinary times, when cores are free.
It has two weaknesses. Behind a load balancer, a spare can land on the same node, which must then refuse it. And a broken path to a healthy node would be noticed later than today.
