# 3641. The mended overload at full size

**The question for separate machines.** Since [3640](3640-eight-machines-and-five.md), a slow node keeps its clients, dials wait before their handshakes, and logins and writes
take fewer of Postgres's connections. Each was judged on one machine. Do they hold over real links, at 200,000 clients? And what does a node of a real cluster spend its cores on,
with spares, placement and a link that costs the machine time? The work on speed needs that profile first. It takes eight machines of nodes, and about 100 more cores.

**A death and a failover held. But these VMs were of the slower family 25, and on them Postgres was the first bottleneck.** No answer was wrong.

## The runs

One run of each, at `21a0660b`, on eight machines of three nodes. Each had 20 states, 200 final states and 14 to 23 spot checks compared with SQL. Waits are in ms, outside the marked faults.
A host took 21 to 33% of one machine of nodes, and one of the seven machines of load was 83% busy. We had not picked the VMs.

| run | commit: median; p99 | hot row: median; worst | clients a core | dropped with no fault | the fault |
|---|--:|--:|--:|--:|---|
| [steady, 120 s](runs/21a0660b-eight-machines.json) | 347; 1,069 | 1,579; 3,521 | 9,490 | 317 | Postgres made 1,804 of 2,000 direct writes, so the run is not valid. |
| [a silent machine](runs/21a0660b-eight-machines-death.json) | 298; 1,117 | 1,838; 7,576 | 8,915 | 7,161 | All are current in 5.1 s, with 3.7% resent. |
| [restarts and a failover](runs/21a0660b-restart-and-failover.json) | 304; 880 | 1,300; 3,159 | 8,319 | 666 | Updates flow about 14 s after the promotion, to a primary that the load fills. The last writes of the outage wait until the load ends, 75 s later. |

## What it showed

- **Postgres was 90% busy, and every commit took about 100 ms,** in a queue for the WAL. So a node had a commit after 235 to 292 ms on average, and a bare slot after 65.
  The app's 2,000 writes a second took 2.85 cores, and Levada's 1,020 took 2.7.
- **An eighth of that was Levada's own questions.** The watchdogs of 24 nodes described every process 50 times a second in all, and each rejection planned a query of the catalog.
  Both are cheaper now. With 340 connections, in alternating turns of `pgbench`, the first fell from 2.0 to 2.6 ms to 0.8 to 1.0, and the second from 0.7 to 0.2.
- **Most lost packets were the lab's.** One machine of load dropped 368,000 outgoing packets in its tunnel, and a machine of nodes 40,000. A client whose message is lost four times leaves its node.
- **After a death, 21 nodes have no files for 39,000 spares.** Those clients made four fifths of the second run's drops.
- **A node's profile is flat:** applying commits and indexes 12%, hydration 10%, patches 9%, sockets 9%, handshakes 8%, the queue 8%, the collector 5%.
