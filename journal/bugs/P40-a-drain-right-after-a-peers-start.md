# P40. A drain right after the only other node has become ready disconnects every client

**Found by.** The black-box check.

It broke promise 34, "A drain disconnects nobody". No row or write is lost, and the clients connect again by themselves.

**How it showed.** In a trial of the black-box check's fault `strand-node-and-restart-others`, one node of three was cut off, and the other two were restarted in turn.
The second got its SIGTERM 0.3 s after the first had started and answered `/ready` with 200. It closed all its 20 sockets with `draining`. The fault `rolling-restart` never showed that, since it has three nodes and waits 2 s after each.
A cluster of two meets it whenever an orchestrator goes by `/ready` alone.

**The cause,** by reading. `Server.Drain` in `internal/gateway/drain.go` asks `HasPeers` once, as it begins, and closes every socket if the answer is no. That answer goes by the reports of load that came through the log.
The former process has said that it is leaving, and the new one is ready before its first report has arrived. So `/ready` says that a node can take clients before the others know of it.

**The fix.** A draining node that has clients, shares its log and knows of no other node waits up to two seconds to hear of one. It serves its clients meanwhile.

**The test** is `TestADrainWaitsToHearOfANodeThatHasJustStarted`. The scene that first showed the bug, two nodes restarted in turn six times, holds as well.

**Cost.** The last node of a cluster takes two seconds longer to stop, if it has clients.
