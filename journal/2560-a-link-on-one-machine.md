# 2560. A link on one machine

**The problem.** On five virtual machines a dead machine's clients were stale for 19 to 31 s, and a row that 150,000 clients hold took 0.7 s ([1292](1292-the-target-once-more.md)). On one machine the same crash took 5 to 9 s, and the row 0.2 s.
A VM's link carries about 30,000 packets a second for each node, whatever their size, and loses the rest. Loopback has no such limit, and a node does not even pace what it sends there. So every change to the order of sending needed a cluster to judge it.

| option | why not |
|---|---|
| A proxy in the lab that counts frames | TCP ends at the proxy, so the node sees neither late acknowledgements nor losses, which are what its pacing goes by. It also doubles the open files. |
| `netem` | The kernel that we had lacks it. |
| A token bucket on the loopback device itself | By our reading, TCP is told of a drop in its own queue at once, and does not count the packet as sent. No real link tells it. All of Postgres's traffic would also share that queue's lock. Not built. |
| `tc police` with a rate in packets | It drops without queueing. |
| Nodes and clients in separate namespaces | Every address of the lab, for Postgres, the log and the observer, would have had to change. |
| **One namespace, with a detour** | Chosen. |

**The detour.** The lab starts itself again under `unshare --net`. A filter takes what leaves a node's port for clients off the loopback device, and sends it through a pair of virtual devices. The first has a token bucket over a queue of 700 packets.
The bucket counts bytes, so each packet is charged as one of 65,535. The sender's kernel believes that the packet has left. Of 2,000 datagrams sent at once at a rate of 1,000 a second, 711 arrived, the last after 0.70 s.

Two details matter. The receiving device needs the loopback device's hardware address, or it ignores the packets. And the clients must dial from an address outside 127/8, or the node takes it that there is no link.

**What it does not show.** Only the direction from node to client is limited. There is no distance, and the host takes no cores away.

## Two more figures

A p99 of deliveries is mostly the busiest clients' waits. `stalled_share` counts client-minutes instead, so a few clients that stall for long show as what they are.
`action_ms` starts when a user's write was due, so it includes the way to Postgres. The lab finds a write's commit by the ledger's row in its own slot. It counts only deliveries in the writer's load process, since joining them across processes would need every delivery's time at the observer.

The bounds on clients for each core became ratios to an earlier build's run, since our machines differ in speed by half.
Such a build refuses a query that asks for an assertion, as the Go client now does for some lists. So with `--no-assertions` thin clients send the plain query, and full clients leave it out. Spot checks still compare its rows with SQL.
