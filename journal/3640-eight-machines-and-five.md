# 3640. Eight machines and five, at f8299e67

**The question for separate machines.** All runs at full size so far ([2681](2681-the-target-with-placement-and-spares.md), [2896](2896-the-target-on-full-machines.md)) had machines that were over 80% busy before any fault.
Do the promises hold with the idle cores that the manual asks for? And what do deletes, a restart and a failover break? An independent tester made these runs.

**With idle cores a death and the p99 were near their bounds, and the hot row was not. A busy Postgres stopped sync altogether.** No compared answer was wrong.

## The runs

One run of each, by `scripts/target.sh`, with TLS and default settings. Each VM had 8 cores of an AMD EPYC of family 26. Eight machines ran three nodes each, and five ran five.
Hosts took 5 to 12% of the nodes' machines. In each run, 20 states, 200 final states and about 20 spot checks were compared with SQL. Waits are in ms, outside the marked faults.

| run | commit: median; p99 | hot row: median; worst | dropped with no fault | the fault |
|---|--:|--:|--:|---|
| [eight machines](runs/f8299e67-eight-machines-death.json) | 146; 440 | 596; 1,450 | 2 | A silent machine: 4.8 s, 3.6% resent, and a p99 of 861 for the others. |
| [… only deletes](runs/f8299e67-eight-machines-deletes.json) | 131; 370 | 609; 1,119 | 0 | No read of Postgres. |
| [… bulk jobs, a death, restarts](runs/f8299e67-eight-machines-job-death-restart.json) | 193; 3,228 | 981; 2,631 | 941 | Six restarts dropped 35, and the longest wait was 6 s. |
| [five machines](runs/f8299e67-five-machines-death.json) | 197; 1,579 | 919; 14,712 | 17,004 | A silent machine: 14.6 s. The drops came when a host took half of a survivor. |
| [a failover to 4 cores](runs/f8299e67-failover-to-a-smaller-machine.json) | 235; 596 | 756; 1,499 | 37 | No update for 107 s ([FUL1](bugs/FUL1-the-nodes-logins-kept-postgres-shut.md)). |
| [a failover to 8 cores](runs/f8299e67-failover-to-an-equal-machine.json) | 245; 1,093 | 939; 2,640 | 2 | Updates after 15 s, and normal writes after 60 s. |

## Where the time goes

The limits are counted as in [2680](2680-where-the-time-goes.md). "Half, 90%, last" is when that share of the nodes had finished.

| | took | the limit | half, 90%, last | what the nodes' machines did | why the last were last |
|---|--:|--:|---|---|---|
| **A commit,** eight machines: median; p99 | 146; 440 ms | 25 | | 26% computing, 18% kernel and tunnel, 0% disk, 8% stolen, 48% idle | Postgres, or a hot row before them. |
| … until a bare reader of a slot has it | 15; 156 | 7 | | Postgres was 70% busy. | |
| … until a node has it: mean; p99 | 77; 400 | 20 | | | Its fence waits for the one before. |
| … tick and repair; the pacer; patch and link | 7; 48; 10 | 5 | | | |
| **A commit,** five machines | 197; 1,579 ms | 25 | | 46%, 23%, 0%, 5% stolen, 25% idle | The drops. |
| … node; tick and repair; the pacer; patch and link | 49; 48; 110; 27 | 25 | | | |
| **A hot row,** eight machines | 596 ms | 230 | 436, 516, 588 | half idle | The fence (77), the patch (35) and the link's queue (64, and 300 at p99). |
| **A hot row,** five machines | 919 ms | 360 | 589, 790, 900 | | Its patch takes 131 ms, for want of cores. |
| **A death,** eight machines | 4.8 s | 4.3 s | 4.5, 4.7, 4.8 s | 43%, 19%, 8% stolen, 30% idle | Noticing it takes 2 s. |
| **A death,** five machines | 14.6 s | 8.5 s | 13.1, 13.8, 14.6 s | 59%, 25%, 4% stolen, 13% idle | Loads waited up to 10 s in line. |
| **The nodes' cores** | 19 to 22 | about 6 | | | |

## A correction to 2896

That entry inferred that following the log and repairing shared views is most of a node's cost. It is a quarter. With Postgres down, the nodes still took 14 of their 22 cores, and with no load at all, 4 to 5.
One node of 8,000 clients, on one machine, took 0.83 of a core:

| | cores | the least (inferred) |
|---|--:|--:|
| the log, the copy and matching | 0.17 | 0.03 |
| repairs | 0.03 | 0.02 |
| frames, at 30 µs each | 0.31 | 0.14 |
| navigation | 0.15 | 0.07 |
| arrivals, with one handshake; a cluster makes three | 0.15 | 0.06 |
| clients' writes | 0.02 | 0.01 |

## What the same tester tried on one machine

| trial | result |
|---|---|
| No dial is accepted while 600 wait | 2.5 to 3 times the loads in a storm ([3361](3361-a-door-before-the-handshake.md)) |
| Four fences at once | a third off the fence's wait ([3500](3500-moves-in-turn-waits-at-once.md)) |
| 100 KB more garbage for each client | a fifth as many collections ([3580](3580-collecting-less-often.md)) |
| One handshake less; cheaper TLS; io_uring | 4%; 2%; under 3% of the cores |
| A delay of 400 ms on a full machine | 5 to 10% of the cores, but a p99 of 450 or more |
| The hot row before ticks and arrivals | nothing. Two early runs with few turns had shown 41% and 17%. |
| Resumed clients first; a longer back-off; collecting on fewer cores | nothing |
| Longer ticks and delays in a crowd | worse |
