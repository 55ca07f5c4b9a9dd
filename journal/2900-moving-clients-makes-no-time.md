# 2900. Moving clients makes no time

**The problem.** On five machines that were over four fifths busy, a failover had nodes hand each other 59,000 clients, and a machine's death 19,000 ([2681](2681-the-target-with-placement-and-spares.md)). Each move is a resume of 4.5 ms on a node that is just as full.

## On one machine

The lab's `--machines` now has the nodes of one machine share its cores. Five nodes on two cores, with a failover:

```sh
scripts/measure.sh slice --tls --scale 0.1 --nodes 5 --machines 1 --node-cores 2 --fault failover-postgres --clients 17000 --churn 0.01 --commits 1000
```

With less load, which still kept the cores 98% busy, all were current after 10 s and nobody moved. With this load the nodes never left crowd mode. One was 2.8 s behind for half a second, and asked 800 clients to move. The others' lines went from 350 to 2,100, and stayed there until the load stopped.

## Three causes

| | it was | it is |
|---|---|---|
| who has time to spare | any node that is current and has no crowd | only such a node whose machine is under three quarters busy |
| who is broken, and not busy | a node that is behind while its own tasks are not late, or that has made no tick for 2 s | not a node on a full machine, whose neighbours keep it from reading the log; nor one that hears a tailer while most others are behind too |
| how many move | all, within 2 s, each to its fallback | 32, and two more for each that has left, to the node that has time |

A busy node recovers once some have gone, but it had asked them all by then. The new pace doubles for as long as the other node keeps up, so 8,000 clients are still asked within the 5 s of promise 34. A fixed window would have broken that promise on a slow network.

If no node has time, a busy one used to hand its clients over after 10 s anyway. It now does so only if at least half of the others are current. Otherwise the cluster as a whole is short of cores.

A node that is cut off still asks everybody at once.

## A record that comes late

In one death, 31% of the resumes found no record, and had to ask the client for the hashes of its rows. The records were there. A read was given up after 500 ms, which thousands of hellos at once made it exceed, and the client then waited seconds in line.
Its answer is now used if it has come by the client's turn.

## A drain

A drain asked 500 clients a second, whatever the others could take. Four nodes of one core each, about two thirds busy, were restarted in turn, with 14,000 clients. Each line is one run on a shared machine, in ms.

| at most 48 on their way, counted | longest commit | longest open | longest first load | others' p99 |
|---|--:|--:|--:|--:|
| not at all | 1,098 | 938 | 2,271 | 412 |
| by the node's sockets, which lets hundreds through | 745 | 780 | 1,254 | 459 |
| by each client's socket, in an hour when the nodes were a tenth slower | 1,143 | 1,021 | 1,229 | 370 |

**The bound of 1 s is still missed, by a quarter.** Three nodes that take a fourth's clients are about 90% busy here. A drain still ends within half of `--drain`, so the window gives way if it must.

## What is left

A cluster whose steady load does not fit stays in crowd mode, and should. We looked for other work that overload adds:

| | |
|---|---|
| Handshakes of clients that a node sends on, or turns away | About 8% of a node that is seconds behind. They do move load to nodes that are less so. Left. |
| A crowd has each node run on all of the machine's cores, and puts off huge pages | Two nodes of five were capped at one core more than they used, and gathered their heaps, on six shared cores. Their work for each second of a core was the same within 5%. Taken out; it is in history. |

**The wait of 80 s** in [2683](2683-a-load-that-newcomers-pass.md) is only in `commit_strict_ms`, which counts a row that moves into a list from its last change. The longest in that run's timeline is 13 s.
