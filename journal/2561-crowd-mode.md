# 2561. Crowd mode

**The problem.** The 3,300 clients of a killed node took 5.3 to 8.8 s to be current on a survivor with three cores and 13,300 clients of its own. The bound is 3 s.
Recovery is the crowd's work divided by the cores that are left over. A profile showed that about 10 of the survivor's 17 core-seconds went to its connected clients, and that collections took 0.45 of a resume's 2.6 ms ([1220](1220-where-a-crowds-time-goes.md)).
On five machines, tries were wasted too: for 39,404 resumes, 23,897 dials timed out, and 12,168 clients were steered to another node after their handshake.

## The design

While over 64 arrivals wait:

1. **Every connected client's changes are delayed for up to 500 ms.** It was 140 ms, growing to 400 only after 5.5 s, when most of the harm was done. That rule is gone. Answers to opens and writes are not delayed.
2. **Collections wait** until the garbage is three more times the live heap, or an eighth of the spare memory. The copy's pages take the other seven eighths, so this evicts none.
3. **Nobody is steered.** Steering evens out the nodes by a few percent, and costs a second handshake at a node that has a crowd too. A client that has waited a second in a queue twice as long as another node's is still sent on: behind a balancer that fails over to one node, nothing else spreads the crowd.

And at all times, **a dial keeps its turn.** A browser cannot tell a dial that waits for its handshake from one that went to a dead machine.

| a dial is | in a crowd | to a dead machine |
|---|---|---|
| given up after 3 s, then 6 and 12, as before | It loses its turn, and the node may sign for nobody. | 3 s |
| given up after 10 s | It keeps its turn. | 10 s, which is the whole bound |
| **raced after 3 s, and given up after 12** | It keeps its turn. The loser is closed, and the node skips a closed one. | 3 s |

The clients already raced their very first dial, so this only removed the doubling. The spare that races a silent socket gets the same 12 s: that is how all the clients of a silent machine arrive, and it had only 3.

We first let the node serve handshakes in order for 6 s, to match. That failed the test of a crowd that never ends, for clients that still give up after 3 s, and gains nothing for the others. So one that has waited for 1.5 s still goes last.

1220 had found that putting collections off lost, on a VM whose host had to find each fresh page. We have not tried such a VM again.

## Measured

`scripts/measure.sh crash --tls`, with shorter steady parts, on a **shared machine** whose speed moved by half. Each figure is one run. Clients checked their digests; only the first run also compared states with SQL.

| seconds until the last client is current | `cfea3f0c` | with [2562](2562-a-burst-goes-first.md) and [2563](2563-longer-delays-under-load.md) too |
|---|--:|--:|
| three cores; the nodes used 1.6 of them on average | | 3.1, with the others' p99 at 535 ms |
| three cores, in a slower hour; 2.2 | | 4.9; crowd mode alone 5.2 |
| two cores | 16.6 | 8.9; 10.4. With ticks of 10 ms, 9.9. **If garbage gets no more room, 13.0.** |
| `tight-crash` | 18 to 21, in earlier drills | 7.9 |

On an idle but slower machine, with every check, the first version gave 4.8, 8.7 and 9.8 s, and `cfea3f0c` 10.8, 9.0 and 7.1. The survivor there used over two of its three cores before the crash. **So the bound of 3 s is not met,** and on that machine no gain was shown.
The peak of memory rose from about 100 KB a client to 120 to 145.

**What is left.** In the run of 3.1 s the cores were 98% busy. Of 8.5 core-seconds, the crowd took about 5.5: 0.6 ms each for the handshake, 0.5 for hydration, 0.3 for the hello and its record, and 0.25 for compiling and the first patch.
We found nothing else of over 3%. Growing each goroutine's stack is 2.7%, faulting in fresh pages about 3%, and the tables of a resume's keys 1%. More needs views that are already warm, or a handshake that is already done.

**A crowd must outlast its queue.** At first it ended when fewer than 64 waited. The collection that had been put off then began while the last 96 were loading, and they took 0.6 s: 99% were current after 4.4 s, and all after 5.2.
A crowd now lasts until at most eight are loading, or for a second.

**The collection then waits for 2 s more.** On that slower machine, opens outside the failure had a p99 of 300 to 470 ms, against 140 to 180 in two of the old build's runs and 535 in the third. We suspected the longer ticks, but ticks of 10 ms were no better.
On two cores we logged each collection. Most seconds with such a p99 had one, on a node over 80% busy. The longest was the one after the crowd, 1.3 to 1.5 s where others took 0.7, and it fell on the patches of all the clients that had been delayed.
