# 697. Nodes on the same machine are no witnesses

**The problem.** In a run on separate VMs, we cut a whole machine off. Its nodes said that they reached nothing and were not ready, took clients again 2 s later, and went on so.

**The cause,** from reading the code. A node that has lost both the log and Postgres asks three other nodes how they are ([550](0550-a-node-that-asks-how-the-others-are.md)). Only if all three stay silent does it take itself to be cut off,
since otherwise the outage may be everybody's. That verdict lasts for 2 s. But a machine has three nodes, which still answer each other. So the verdict was renewed only when the draw missed both neighbours.

| option | verdict |
|---|---|
| Let the verdict stand until the node has recovered | It would still come only by the luck of a draw. |
| Count an answer as silence if that node is cut off too | When the log and Postgres fail for all, every node would then refuse clients. |
| Ask up to three nodes on other hosts and one neighbour, and count only the silence of the former | **Chosen.** Where all nodes share a host, nothing changes. |

`TestNodesOnTheSameMachineDoNotShowThatItHasANetwork` has the cases. We have not repeated the run on VMs.

**What it costs.** If the log, Postgres and every other machine fail at once, the nodes of the last machine now stop being ready. They cannot tell that from being cut off.
