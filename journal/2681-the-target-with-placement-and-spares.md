# 2681. The target with placement and spare sockets

**The question for separate machines.** [The first table](2680-where-the-time-goes.md) showed four things that one machine had not: a Postgres filled by Levada's writes, a storm of logins after a failover, a drain that slowed everybody, and uneven deliveries.
Each has had a mend. With those, which of the target's bounds hold over real links, through ten steady minutes, the deletes, a silent machine, the same during a bulk job, a restart and a failover? And what does a sixth machine gain?
That takes the same machines, and one more for nodes.

**Nearly all bounds on time are missed, and the steady figures are worse than in [1292](1292-the-target-once-more.md).** No answer was wrong. These VMs had an older processor than those of 2680, and the nodes' machines were 80 to 85% busy before any fault.
We ran no earlier build on them, so we cannot say how much of the loss is the hardware's and how much is ours.

## The runs

We again chose the quietest of 30 VMs. Each line is one run, with TLS, and with 20 to 60 states and 200 final ones compared with SQL. Waits are in ms, outside the failure.

| run | build | nodes | median; p99 | clients a core | 99%; all current, s | others' p99 meanwhile |
|---|---|--:|--:|--:|--:|--:|
| [ten steady minutes](runs/target-ten-minutes.json) | `6210e023` | 25 | 185; 1,166 | 7,900 | | |
| [a silent machine](runs/target-silent-machine.json), with `GOMAXPROCS=2` | `6210e023` | 25 | 220; 960 | 8,500 | 16.4; 20.4 | 1,046 |
| [one of six machines](runs/target-six-machines.json), just after seeding, with Postgres catching up | `6210e023` | 30 | 325; 899 | 7,800 | 15.7; 28.1 | 1,512 |
| [a silent machine, while 200,000 rows change in ten batches](runs/target-silent-machine-in-a-bulk-job.json) | `6210e023` | 15 | 240; 843 | 8,500 | 41.6; 60.4 | 3,298 |
| [a silent machine, with seniority](runs/target-with-seniority.json) | `55e6068b` | 25 | 679; 3,091 | 7,500 | 43.4; 52.1 | 4,565 |
| [a restart and a failover](runs/target-restart-and-failover.json) | 15 nodes of `55e6068b`, and 10 of `6210e023` | 25 | 583; 4,008 | 7,600 | | |

We did not run the minute of only deletes, or a restart of all nodes. No run but the failover read the app's tables. No run has a silent machine of five with `6210e023` and default settings.

## The second table

The limits are counted as in [2680](2680-where-the-time-goes.md). "Half, 90%, last" is when that share of the nodes had finished.

| | took | the limit | half, 90%, last | what the nodes' machines did | why the last were last |
|---|--:|--:|---|---|---|
| **A commit,** median; p99 | 185; 1,166 ms | 25 | | 53% computing, 25% in the kernel and the tunnel, 0.1% on disk, 3% stolen, 18% idle | They come with or behind a hot row. |
| … until a node has it | 98; 700 | 20 | | Postgres: 80% busy, and mostly waiting to write its WAL | |
| … tick and repair; delay; patch and link | 53; 35; 30 | 5 | | | |
| **A hot row,** median of 120 tries | 1,192 | 360 | 647, 966, 1,174 | | The busiest machine was last in 50 tries. The one that lost most to its host was last in 28. |
| … the 88 tries in which no host took over a fifth: median; worst | 1,078; 8,677 | | | | The worst is not traced. |
| **A silent machine** | 20.4 s | 9.5 s | 13.0, 19.1, 20.4 s | 63%, 24%, 7% stolen, 7% idle | All were full. |
| … its clients notice; are current | | 1.8 s | 2.5, 2.9 s; 7.9, 12.6 s of the clients | | |
| **A failover,** from the promotion | 59 s | about 5 s | a slot at 2.6 s; repaired at 17 s | full | Nodes were seconds behind until the load stopped, and handed over 59,000 clients in the run. |

## What the mends gained

- **A row write costs Postgres 1.5 ms, from 3.5,** in a sample of 11 s. Every run made its 2,000 direct writes a second, where two of four had not.
- **A tailer had its slot 2.6 s after the promotion, from 32.** Commits flowed after 17 s, from 45. One socket closed, where 10,000 had.
- **A restarted node was current in 2.6 s,** where it had waited 38 for one check. Its drain took 18 s, but the cluster was already overloaded, so that run cannot judge the bound of 1 s.
- **Eight connections dropped in ten minutes,** where 1292 had 5,833.
- The busiest node had 1.08 times the mean patches.

## What failed

**[Seniority](2683-a-load-that-newcomers-pass.md) is taken out again.** Its only run on all nodes never left crowd mode. We then gave it to three machines of five. On those, a change's patch waited 23 to 169 ms in the queue, by each node's mean, against 17 to 30 on the other two.
That is no proof: all five machines were full, and only one of the three was much worse. But it had no run that showed a gain, so its bug is listed as SV1.

**Fewer or narrower nodes did not help.** With 15 nodes, or with two cores' worth of threads for each of 25, the nodes used 23 cores against 24.6.

**A sixth machine did not shorten the recovery,** against our own formula. It brought five more nodes that follow the whole log, and its survivors were just as full. Its last 30 clients were probably SV1's.

## What stands in the way

**The machines are full, so each needs less to do.** Five nodes take 4.9 cores of eight, and the tunnel and the kernel about 1.5 more. What is left cannot make a hot row's 30,000 patches in time, nor load a crowd. A little more load tips a node into crowd mode for good.
The profile is flat ([2741](2741-what-is-left-in-a-node.md)). The largest items that a design could remove are these:

| | share of a node | |
|---|--:|---|
| a new client's second and third handshake | 11% | A lab in which some devices come back would show how much of that real apps pay. |
| following the log five times on each machine | 8% | It is forced by 20,000 files a process. One node on each machine would also share more views. |
| hydrating each user's own views | 8%, and half of a resume | |
