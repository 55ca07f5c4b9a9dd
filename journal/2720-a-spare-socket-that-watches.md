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
- **No invitation while any node has a crowd** was too strict. Among 20 busy nodes one nearly always has, and 35 s after a death only 55% of the clients had a spare again. A quarter of the nodes may now have one. That was not run on separate machines again.

## Measured

Each comparison is of one build, with and without `--no-spares`.

**The crashes,** with TLS, in turn on an idle machine of 32 cores, with 20 s of load after 12 s of warm-up. Clients checked their digests, a few states were compared with SQL, and no answer was wrong.

| | without | with | bound |
|---|--:|--:|--:|
| crash: until the last is current, s | 11.7; 7.0; 7.9 | 7.0; 6.0; 6.1 | 3 |
| … until the last is welcomed, s | 9.2; 6.3; 6.6 | 0.8; 0.8; 0.7 | |
| … bytes to resume, % of a first load | 11.4; 10.3; 10.9 | 6.2; 5.7; 5.8 | 10 |
| … the others' p99, ms | 571; 558; 571 | 596; 571; 583 | 700 |
| … busy cores outside the failure | 2.72; 2.55; 2.54 | 2.73; 2.71; 2.76 | |
| tight crash, s | 15.4 | 13.7; 8.8 | 7 |

In the first round, which has the first figure of each cell, the host kept the machine waiting for 57 and 176 core-seconds. These runs are so short that spares were probably still being opened when the measuring began, which would explain the cores. The share of bytes falls because the handshake is paid before the death.

**Both bounds on time are missed.** All clients are in the survivor's line within a second, or 1.5 s in the tight crash. The rest is loading them with the cores that the survivor's own clients leave, which a spare does not change.

**A node falls silent** (`pause-node`), among three on a shared machine. Each figure is one run.

| seconds until 99%; all are current | without | with |
|---|--:|--:|
| Tallyboard, 6,000 clients, TLS | 4.6; 4.9 | 3.0; 4.5 |
| Quaydesk, 6,000 clients, TLS | 4.7; 4.9 | 3.1; 4.5 |
| Parleyhall, 4,000 clients, TLS | 3.8; 4.7 | 2.3; 2.3 |
| Tallyboard behind HAProxy, 3,000 clients | 4.5; 4.8 | 2.3; 3.7 |

The median client is *later* with a spare, at 2.1 to 2.5 s against 1.5 to 1.9: the clients now arrive together, and wait for each other. So the peak of memory was 23 to 47 KB a client higher. The last to come noticed late, as a client without a spare does.
These runs took 5 to 40% more cores outside the failure, which includes giving two thirds of the clients a new spare afterwards. Behind HAProxy two dials in five for a spare were refused, and HAProxy took 58 MB in place of 41, and 8% more time.

**Steady,** on Tallyboard with 6,000 clients, side by side, once:

| | without | with |
|---|--:|--:|
| heartbeats; all writes, a second | 2,732; 9,459 | 115; 7,026 |
| busy cores | 0.89 | 0.90 |
| KB; files, a client | 113; 1 | 117; 2 |

On loopback the saved writes just pay for the second handshake, since the lab replaces each client every 200 s. So spares stay on for the recovery and the frames, and save no cores.

**On five machines** with 200,000 clients and 25 nodes, 35,740 of a silent machine's 35,791 clients came by their spares, and nine in ten had noticed after 2.4 s. 99% were current after 13.5 s, and all after 17.1, against bounds of 10 and 15. The survivors' machines were 83 to 90% busy meanwhile.
With 15 nodes the limit on files left room for only a third of the spares, and the same took 25 and 26 s.

## What is left

- Noticing takes 1.8 s, of which a second is the standstill that must move nobody.
- On those machines a client in use left its node about every three seconds with no fault, probably after three lost packets in a row. Promise 34 asks for that.
- A broken socket sends the client to its spare even if its own node is well, and still has its views.
