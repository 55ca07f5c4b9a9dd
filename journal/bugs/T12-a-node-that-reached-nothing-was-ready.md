# T12. A node that reached nothing was ready, if its peers refused connections

**Found by.** A run of the project's own tests.

**How it showed.** We wrote the successor that `TestClientMovesOnlyToAFresherNode` of `18a7216` lacked: a node that wrongly thinks itself fit. A node lost the log and Postgres, and the other node was restarted with another peer port.
The first went on answering `/ready` with 200, and kept its clients on old rows, although they had the other's address. [P4](P4-stale-node-became-ready-again.md) had left this case.

**Cause.** Such a node took itself to be cut off only if the peers that it asked stayed silent. A refused connection counted as a sign that all was well, and a node that knew no peer asked nobody.

**Fix.** Only an answer counts (`health.compare`). A node that reaches neither the log nor Postgres is unfit, unless another node answers and is no better off.

**Tests.** `TestClientsLeaveANodeThatReachesNothingAndKnowsNoBetterNode`, and two cases of `TestNodesOnTheSameMachineDoNotShowThatItHasANetwork`. `TestNodeCutOffFromTheLog` had relied on the bug for a stale node that takes clients. It now cuts off two nodes, which answer each other.

**Cost.** If the log's servers and Postgres are both down, a node that has no living peer takes no new clients. It keeps those that it has. A node that runs its own log server is not affected.
