# 690. Why the storm after a death fed itself

Replaced by [1051](1051-one-controller-for-arrivals.md), as to admission.

**The problem.** In [the full target](0947-the-target-on-the-second-engine.md), a dead machine's 39,400 clients took 45 s to be current again, against a bound of 8. We went through [that run's report](runs/target-death.json), and then
froze one node of three on a single machine, with a profile. Loading those clients was only a part of the work. We found four ways in which the cluster made more for itself.

## Busy nodes sent their own clients away

A survivor that fell 2 s behind found another that was not, and asked its clients to move ([550](0550-a-node-that-asks-how-the-others-are.md)). That made 17,327 hand-overs, each of which opens a client's views once more.

| option | verdict |
|---|---|
| A longer threshold for every node | A node that is cut off would miss its 5 s. Not built. |
| A busy node never hands over | A machine that has become slow for good would keep its clients behind for good. Not built. |
| Tell busy from stuck, and give a busy node 10 s | **Chosen** (`2e160ca`). |

A node is *stuck* if it has had no commit for 2 s, or has overdue tasks and has finished none. It hands over at once, as before. A node that is only *busy* stops being ready and takes no clients, which is usually enough to catch up.
This makes [promise 34](../spec/promises.md) 10 s later for a busy node. We have tests of the rule, but no run that isolates what it is worth.

## TLS handshakes starved everything else

The first run on one machine did not recover, it [collapsed](runs/death-handshakes-before.json). **TLS handshakes were 39% of the survivors' time, and opening views under 3%.** Each connection has a goroutine, and Go shares its cores equally
among those that can run. With 3,000 handshakes under way, ticks and heartbeats got almost nothing. So the survivors' own clients left too, and each dial timed out just before its handshake was done. The gateway already
decoded hellos one at a time for this very reason, but that was written before we measured with TLS.

Now only one handshake for each four cores is computed at once, and none for a client that has hung up meanwhile (`0e8b3ff`). These are single runs with 24,000 clients, of which 6,000 were on the frozen node. The survivors
had two cores each, but shared them with other work: the machine's load was 60 to 75 on 32 cores. So trust the counts, and not the times.

| | [before](runs/death-handshakes-before.json) | [after](runs/death-handshakes-after.json) |
|---|--:|--:|
| clients that lost their connection | 10,778 | 5,997 |
| dials that timed out | 55,161 | 371 |
| resent | 23% | 9.6% |
| until the last was current, s | 49 | 28 |
| the other clients' commits, p99, s | 31 | 2.0 |
| violations | **24** | 0 |

The violations were all of promise 12: the starved nodes kept closed queries about 9 s too long. No row was wrong.

A handshake is 0.45 ms, over half of it the hybrid post-quantum key exchange, which Go and browsers prefer. We kept that. Tickets that all nodes share would save only the signature, an eighth, and were not built.

## Heartbeats took half of the link

In the target's run, 159,000 of the 334,000 frames a second were heartbeats, on machines that carry about 90,000 each. When a node's link is that full, it holds patches back and accepts connections more slowly.
A client looks for another node after 2 s of silence, and an active one was sent a frame every second ([551](0551-connect-first-and-disconnect-second.md)).

They are now 1.4 s apart (`ee0d5ca`), with the same 2 s. That leaves a late frame 0.6 s where it had 1 s. To make up for that, a socket that is due a heartbeat no longer waits its turn in a burst.
One pair of runs, with 15,000 clients on three nodes that were each held to 9,000 frames a second, and no fault:

| | [1 s](runs/heartbeats-1000ms.json) | [1.4 s](runs/heartbeats-1400ms.json) |
|---|--:|--:|
| heartbeats a second | 10,200 | 6,400 |
| all frames a second | 20,900 | 18,600 |
| commit to client, median and p99, ms | 177; 459 | 117; **512** |
| the hot row, longest, ms | 520 | 552 |
| clients that left a healthy node | 0 | 0 |

Part of the room went to holding patches less, so the median gained. The tail lost a tenth. A node that stands still for 0.6 to 1 s can now lose clients that it would have kept.

**An option that we did not take.** Nearly all of those heartbeats go to clients that only receive: the hot row makes them active every 5 s. If only a client that has *sent* something were promised quick ones, we estimate
that a third of all frames would go, against the 1 s spacing. A client that only watches would then look elsewhere after about 4 s. At the target that would cost no recovery time, since loading the crowd takes longer than that anyway.
But it narrows promise 34, so it is not built.

## Clients went back to the dead machine

Only a client's second address was sure to be on another host. If that node refused it, the third could be another node of the dead machine, which costs a dial's timeout of 3 s. Four dials now pass over a silent host (`576ab72`).
The lab on one machine has only one host, so this has tests and no run.

## What is left is the loading itself

By the profile, one resume costs a survivor about 3.3 ms. The split is rough, since it is taken from a profile that also has the steady load.

| | opening views | collecting garbage | TLS | the queue | the patch | compiling | the hello and the record |
|---|--:|--:|--:|--:|--:|--:|--:|
| ms | 1.0 | 0.6 | 0.45 | 0.4 | 0.35 | 0.3 | 0.25 |

No one stage is worth a mechanism. For 40,000 clients that is 130 s of a core, so the bound of 8 s needs over 20 spare cores, of the survivors' 32.

These runs had ten cores of a busy machine to themselves, four of them for the load and Postgres. The wait is the longest of any commit for any client, noticing included. The reports' `recovery` is no use here, as it includes the length of the freeze.
What is resent counts from when a client gives its node up, so it leaves out the TLS handshake of a spare that was dialed before that: about 5 points more.

| clients; on the frozen node | scale | the longest wait, s | the others' p99, s | resent | |
|---|--:|--:|--:|--:|---|
| [15,000; 3,000](runs/death-without-standby.json) | 0.1 | 4.5 | 0.3 | 3.5% | |
| [15,000; 3,000](runs/death-15000-scale-0.2.json) | 0.2 | 5.9 | 1.1 | 4.3% | |
| [24,000; 4,800](runs/death-24000.json) | 0.1 | 6.4 | 1.2 | 4.4% | at `8502035`; the load process added 0.5 s |
| [24,000; 6,000](runs/death-short-of-load-cores-1.json) | 0.2 | 18.5 | 4.6 | 8.4% | before `ee0d5ca`; the load process itself lagged by 2.8 s |
| [24,000; 6,000](runs/death-short-of-load-cores-2.json) | 0.2 | 37.6 | 11.6 | 14.5% | it lagged by 4.9 s, and the nodes got under half of their cores for a time; we did not find out why |

The third row has about the target's clients for each core. But it has a tenth of the commits, views that are shared more, and no network, so these runs do not show that the target's bounds hold.
