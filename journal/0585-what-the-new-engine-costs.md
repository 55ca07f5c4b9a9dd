# 585. What the new engine costs on Tallyboard

**The problem.** We tuned the new engine on five workloads that each fit on one VM. Tallyboard at full scale does not, so we ran it only once, on a busy machine, and took its
[p99 of 325 ms](runs/first-slice.json) for that machine's noise. **That was a wrong guess.** Alternating runs on an idle machine, and the full target, both show a real loss.

| | `18a7216` | the new engine |
|---|---|---|
| the slice: commit to client, median and p99 | 13 and 110 to 137 ms | 14 and 546 to 558 ms; 1,760 on a busy host |
| the slice: cores, and KB a client | 0.95; 127 | 1.6; 238 |
| 200,000 clients: commit to client, p99 | 362 ms, without TLS | 571 ms, with TLS |
| 200,000 clients: recovery from a dead machine | 17.5 s | 45 s |

[The one node's runs](0751-earlier-runs-on-one-node.md#against-the-last-engine) and [the target's](0750-earlier-runs-of-the-target.md) have the conditions. The reports of the alternating runs were not kept.

**What we know.** The median has hardly moved, so the node is not short of cores. It stalls now and then.

We suspect garbage collection, since the slice's live heap is now 1.4 GB and Quaydesk's slow seconds are those in which the node uses the most cores. **Our one test of that showed nothing.** Three runs of Quaydesk
on one VM had a p99 of [279](runs/collections-quaydesk.json) and 650 ms as it is, and 535 ms with hardly any collections (`GOMAXPROCS=3 GOGC=3000`). In the last two, the load processes themselves added 137 and 501 ms, so the VM was too slow to tell, and their reports are lost.
The first was meant to be the test, but a node starts its own collections whatever `GOGC` says, unless `GOMAXPROCS` is set too. That is a bug. The next step is an execution trace of the slice, on a quiet machine.

**The recovery has a second cause.** A node that is 2 s behind, while another is not, now asks its clients to move ([550](0550-a-node-that-asks-how-the-others-are.md)). That is right for a node that
is cut off. But the survivors of a death fall behind because they are opening queries, and each client that they send away has its queries opened again on another survivor. Their logs show that this happened, and the run had 17,327
hand-overs. We have not measured how many of the 45 s it cost. A node that is behind only because it is loading clients should stop taking them, and keep those that it has.

**Why we keep the new engine all the same.** The last one could not load three of the five other workloads at all, and refused queries in a fourth. A user brings an app like those, and not Tallyboard.
