# 2720. A spare socket that watches

**The problem.** A dead machine's clients were stale for 19 to 31 s on five machines ([1292](1292-the-target-once-more.md)). They took 2 to 5 s to notice, and then all needed a TLS handshake at once, in which 23,897 dials timed out.
The heartbeats by which they noticed were a quarter of all frames. And those were so tight that a node which stood still for a second lost its active clients (P51).
[1054](1054-affinity-and-spare-sockets.md) had sketched the remedy: an idle socket to a second node, which announces the death.

## The design

**Nodes watch each other** by a pulse every 200 ms, on a stream from each node's peer port. With 25 nodes that is 240 small reads and writes a second for each. We did not use the log's servers, since one of them may be on the machine that dies.
A node is silent after 1.5 s. Three rules keep the watcher's own trouble out of that verdict:

- Its clock advances by at most a pulse at a time, and it asks the kernel for unread bytes before it believes a silence.
- Each pulse names the nodes that its sender hears. So a node is silent only if nobody within reach hears it.
- A watcher that hears no other machine must have fresh news from Postgres, or else it is the one that is cut off.

**The node invites, and the client has no timer.** We first meant each client to dial its spare after a random pause. But a client cannot know that there is a crowd, or that all nodes are short of files, and learns it only after its handshake.
After a death, half of all clients would dial for a spare in the middle of the recovery. Pulses already say who has room and who has a crowd, so the client's own node decides. It invites at most 400 clients a second, with 32 unanswered, and waits twice as long after each refusal.

**An alarm only starts a race.** The client pings both sockets. The spare's node holds its answer for 300 ms, so a node that is still there wins, at any round-trip time. A false alarm costs five small frames.
The same race serves a client whose path has broken. Without the ping on the spare, a client whose own network had stalled would leave a healthy node.

**A stalled node has a grace.** A client that races names its node. If that one has just missed a pulse, the answer waits until 2 s after its last, which is what promise 34 allows. This ends P51 also for clients that have no spare yet.

**A socket rests** from the answer to the client's last message until its next, and needs a frame only every 9 s meanwhile. Patches do not end a rest, as they did the idle state. A node with no peer lets its sockets rest for 3 s: quick heartbeats serve only to go elsewhere sooner.

## What went wrong

- **One grace for each spell of trouble** was too few. A node says that it is late for 2 s after a standstill, so a second one within 5 s had no grace, and cost four of 400 clients their sockets. Each stall now has its own, and no client waits for more than one.
- **The heartbeat that begins a rest** was at first a write of its own. Tallyboard's 16,666 clients send 2,100 messages a second, so 3,800 heartbeats a second were left. It now leaves with the patch that answers the message.
- **A dead node's last report shows an empty line,** so for 6 s it was the best place to send waiting clients. The balancer now forgets a node at its silence.
