# 550. A node that asks how the others are

**The problem.** A node that was cut off from the log went on answering `/ready` with 200. Its clients noticed that it was stale, and left. But HAProxy with `leastconn`
then saw the node with the fewest connections, and sent each of them straight back: in a cut of 40 s, commits took 39 s at the 99th percentile. A node that was cut off from Postgres
held its clients' writes for the whole cut, while `levada status` said that all was well.

Being behind does not show that a node is at fault. When Postgres or the log stalls, every node is behind, and if all stopped being ready there would be nothing left to connect to.
So somebody has to compare nodes.

| who compares | verdict |
|---|---|
| The clients, by asking other nodes for `/ready` ([061](0061-moving-to-a-fresher-node.md)) | This is what we had. It does nothing for a client with one address, a load balancer cannot see the result, and the logic existed three times: in Go, in TypeScript and in the lab. |
| The nodes, from the loads that they publish through the log | A node that is cut off from the log hears none, which is the very case. Not built. |
| The nodes, by asking each other directly | **Chosen** (`1f84203`). The port exists already, for checkpoints. |

## How it decides

A node that is 2 s behind, or has not reached Postgres for 2 s, asks three others twice a second. If one of them has been well for 2 s, the node is *unfit*: `/ready` answers 503, and it asks its clients to move
([551](0551-connect-first-and-disconnect-second.md)). It remembers the others' addresses from the time when the log still delivered.

The other node must have been well for a while, because nodes do not all recover from a shared stall at the same instant, and the first to do so must not draw everybody's clients.
A node that reaches nobody at all takes itself to be the one that is cut off.

HAProxy needs two failed checks to mark a node down, and meanwhile sends the moving clients back to it. So the node answers the upgrade of such a client's spare socket with 503, and
[our configuration](../examples/haproxy/haproxy.cfg) retries that on another node.

## Figures

Three nodes and 36 clients, on a busy shared machine. The time runs from the cut until every client has seen a later commit and has had a later write saved. The bound is 5 s.

| cut | clients reach the nodes through | s |
|---|---|--:|
| from the log | HAProxy 2, with the documented file | 2.6 |
| from Postgres | the same | 2.2 |
| from the log | a list of addresses | 2.6 |

No client was disconnected. With the log, and then Postgres, frozen for 8 s, no client moved. The lab has both cuts as the faults `cut-from-log` and `cut-from-postgres`.

With 6,000 clients over TLS, **the bound was missed.** These runs, at `3909f86`, had a machine with a load of about 200 on 32 cores, and none was made on an idle one.

| cut | the longest wait, s | disconnected | violations |
|---|--:|--:|--:|
| [from the log](runs/cut-from-log-busy.json) | 9.3, for a commit | 0 | 0 |
| [from Postgres](runs/cut-from-postgres-busy.json) | 9.2, for a write | 0 | 0 |

An earlier run with both cuts, as overloaded, failed, and its report is lost: 165 clients were still on the node 8 s after the second cut. In its logs each node knew that it was unfit after about 2 s. The rest is the time that the other nodes
take to load 2,000 or more clients, with their TLS handshakes. A full node's clients will take longer still, as a dead node's do.

## What is left

If nodes cannot reach each other's peer ports, a node can tell only that it is cut off from everything.
