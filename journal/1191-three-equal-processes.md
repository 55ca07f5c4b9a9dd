# 1191. Three equal processes

**The problem.** The step from one node to two took five processes of two kinds, since a node's embedded log served only that node.

**The design.** A node already embeds the log's server, and stands by as a tailer. With `--cluster a,b,c --name a`, that server listens and joins the other two. The node reaches all three over TCP, just as it reaches separate servers, so no other code knows the difference.

- **The name is given, and not found.** Matching the list against the machine's name or addresses would be a guess, which fails behind NAT and with two nodes on one machine.
- **The clustered server has a folder of its own,** so a node that ran alone keeps its copy when it joins.
- **We did not use the connection within the process** for the node's own server. It would spare one loopback hop, but the reader's failover would have two kinds of connection.

**What a loss costs.** In three runs of `TestThreeEqualProcessesOutliveTheLossOfAnyOne` on a busy machine, all nine clients were current and writing 0.6 to 0.7 s after the tailer's node was killed. A frozen node cost 2.1 s.

**The price** is that the log shares its node's cores and collections, and one death takes a node, a log server and perhaps the tailer at once. We have not measured that under load, so large clusters should keep separate servers.
