# 3581. What a connection costs, busy and idle

**The problem.** Accepting, securing and ending connections took a fifth of a node, and each new client makes three ([2922](2922-three-handshakes.md)). And 200,000 idle clients on 24 nodes took over 4 cores.

## Idle nodes

We ran the two halves apart, on six cores of a shared machine, with TLS and about one commit a second.

| | cores for each node | where they go |
|---|--:|---|
| 24 nodes with 50 clients each | 0.036 | Pulses are two fifths of the profile. The profile has only half of the time: the rest is threads that wake and sleep. |
| 2 nodes with 7,000 clients each, and as many spares | 0.07 | A third is 1,070 heartbeats a second, which promise 34 asks for. The node's timers wake it 300 times a second, and the runtime's monitor 450 times. |

So an idle node pays for waking, more than for working. Each of a node's 23 streams of pulses had a timer of its own phase, and each pulse that it heard woke it too: 230 times a second.

- **Pulses now leave at the clock's multiples of their gap.** A node wakes once for all that it sends, and about once for all that it hears. Nothing depends on the machines' clocks agreeing, and a death is noticed as soon as before.
- **A pulse is decoded only if it differs from the last.** Its lists are sorted for that.
- The review of the copy's budget read the cgroups' files twice a second, and now does once.

**The 24 nodes took 1.73 and 1.75 cores before, and 0.97 and 0.98 after,** in alternating runs while the machine was busier than for the table.

We first put the watcher's own looks on the same multiples. A pulse and the look that judges it would then race each time, and a healthy node would often count as slow.

## Arrivals

Four nodes with 12,000 clients ran side by side for 60 s, two of each build. The figures are shares of each node's profile.

| | before | after |
|---|--:|--:|
| Growing stacks. A session now begins on one of the warm goroutines that read messages. | 2.5; 2.7% | 1.8; 1.9% |
| Looking whether the certificate has been renewed. Beyond five handshakes a second, they now share a look. | 0.43; 0.55% | 0.11; 0.11% |

Three more were counted, and not timed:

- A socket that ended kept its two read buffers from their pools. That was 4% of the garbage.
- A node sent its closing frame to clients that had already hung up, whose kernels answered with a reset. That was two writes for each such client, or 1% of the target's.
- A node that had never had a peer read all its clients four times a second, to see whom to invite. That was 0.4% of its profile.

The nodes' cores did not differ beyond the noise of 3%.

## What we left

| | would save | why not |
|---|--:|---|
| The first socket stays as the spare. | 5% | A dead machine's clients would resume where their shared views are not open. By [2700](2700-placement.md) that adds half a second to a recovery of 4.8 s, whose bound is 5. |
| … only for a client's first minute | 1% | It changes the protocol and both clients, and the loss shrinks only as the gain does. |
| Upgrades that bypass `net/http` | 1.5% | It would be a second way to read a request, beside the one that probes and tunnels need. |
| Edge-triggered polling, or no second read after a message | 0.3% | |

Two thirds of a handshake are the key exchange, the signature and the derivation of keys, all within `crypto/tls`. Reading a message is 3% of a node, and half of that is JSON.

A collection's time goes by the live heap. Connections have a quarter of that, and no goroutine, so there was little to take from it here.
