# 3642. The bounds at full size

**The question for separate machines.** Fences now overlap, a write costs Postgres a third less, and a node does less for each client. Do the bounds hold over real links, on eight machines and on five,
through ten steady minutes, a silent machine, a slow one, a rolling restart and a failover? And how many more clients does a core serve than at f8299e67, on the same VMs?
It takes eight machines of nodes, and ten of load, since [seven lost packets](3641-the-mended-overload-at-full-size.md).

**On eight machines the steady bounds hold, but for 2 of 120 hot rows. On five, one slow machine misses them all.** No answer was wrong in six runs, each compared with SQL.

## The runs

All VMs were of the slower family 25. We tried 26 for a few seconds, gave the quickest to Postgres, and used twelve for the load, at a lower priority than their tunnels. One of the nodes' machines then turned out to need 1.5 times the cores for the same work.
[The figures](../docs/figures.md#many-machines) have the main table. These ran in this order, once each. The hosts grew busier as they went, and took 28 to 49% of two machines of load in the last three.

| run | build | commit: median; p99, ms | hot row: median; worst | the nodes' cores | a death |
|---|---|--:|--:|--:|--:|
| [five machines](runs/slow-vms-f8299e67-five-machines.json) | `f8299e67` | 285; 3,838 | 2,489; 9,467 | 22.5 | 31.5 s |
| [five machines](runs/slow-vms-five-machines.json) | `1d61c96d` | 137; 1,244 | 1,545; 5,165 | 19.8 | 21.1 s |
| [eight, ten minutes](runs/slow-vms-eight-machines-ten-minutes.json) | `1d61c96d` | 101; 332 | 450; 1,420 | 19.8 | |
| [eight: slow, restarts, a death](runs/slow-vms-eight-machines-faults.json) | `1d61c96d` | 108; 354 | 535; 985 | 22.8 | 6.7 s |
| [five, with ceded shares](runs/slow-vms-five-machines-with-shares.json) ([3643](3643-a-slow-node-cedes-its-share.md)) | `acfcc814` | 140; 1,387 | 1,218; 8,419 | 20.3 | 22.4 s |
| [eight, a failover](runs/slow-vms-eight-machines-failover.json) | `acfcc814` | 215; 693 | 1,024; 2,034 | 23.3 | |

Postgres was cold in the first run, and was still catching up with the app for its first 30 s. So only its cores and its death compare fairly. The second run was an upgrade in place from the first.

## Where the time goes

The limits are those of [3640](3640-eight-machines-and-five.md). "Half, 90%, last" is when that share of the nodes had finished.

| | took | the limit | half, 90%, last | what the nodes' machines did | why the last were last |
|---|--:|--:|---|---|---|
| **A commit,** eight machines: median; p99 | 101; 332 ms | 25 | | 27% computing, 19% kernel and tunnel, 0% disk, 2% stolen, 52% idle | They come with or behind a hot row. |
| … until a bare reader of a slot has it | 7; 71 | 7 | | Postgres was 70% busy. | |
| … until a node has it: mean; p99 | 40; 150 | 20 | | | |
| … tick and repair; the pacer; patch and link | 6; 45; 8 | 5 | | | |
| **A commit,** five machines | 137; 1,244 ms | 25 | | Four were 61 to 69% busy, and the slow one 90%. | The slow machine. |
| … node; tick and repair; the pacer; patch and link | 46; 55; 53; 30 | 25 | | | |
| **A hot row,** eight machines | 450 ms | 230 | 337, 400, 443 | half idle | The slow machine was last in 76 of 120. In all six tries over 800 ms, a host took 24 to 50% of a machine. |
| … until a node has it; its patch; the link's queue: mean (p99) | 40 (150); 31 (150); 66 (300) | | | | A bare burst over this link takes 230 to 255 ms ([3521](3521-the-links-pace-on-trial.md)). |
| **A hot row,** five machines | 1,545 ms | 360 | 500, 1,009, 1,514 | | The slow machine was last in 28 of 29. |
| **A death,** eight machines | 6.7 s | 4.3 s | 4.8, 5.8, 6.7 s | 46%, 20%, 4% stolen, 30% idle | Two machines of load lost 30 and 49% to their hosts, and the last client noticed after 4.6 s. [3641](3641-the-mended-overload-at-full-size.md) had 5.1 s. |
| **A death,** five machines | 21.1 s | 8.5 s | 11.0, 15.9, 21.1 s | 61%, 25%, 5% stolen, 9% idle | The slow machine's nodes. The others ended by 13.7 s. |
| **A failover,** from the promotion | 11 s | about 5 s | a slot at 3.5 s; one node scans for 5.5 s | | |

## What stands in the way

- **The slowest machine.** Five have no room for one that is a third slower. Half of the nodes finish a hot row in 500 ms, and the last needs three times that.
- **Clients a core: 1.13 times f8299e67's, not 1.2.** A node's profile has no large item left: sockets 12%, of which the kernel is most; applying commits 11%; handshakes 10%; hydration 10%; patches 9%; the queue 8%; the collector 3%.
  With no commits at all the nodes still take 14 of their 20 cores, for arrivals, navigation and idle clients. Profile-guided optimisation gained nothing in three alternating runs of the slice.
  What is left are two redesigns: one copy and one matching for a machine's nodes, worth up to a sixth, and one handshake for an arrival in place of three, worth about 7%.
- **The hot row is at the link's limit.** 230 ms on the link, 40 to the node and 30 for the patch leave 150 of the bound for chance. Only more links, or fewer clients on each, lower it.
- **The pacer is now the largest part of the median.** It buys the frames that keep five machines from being full ([3520](3520-a-delay-ends-with-a-tick.md)).
- **Writes after a failover.** The outage of 38 s left 38,000 of Levada's, and the app had its own backlog, which kept the new primary full until the run ended. Clients' writes drained at only about 1,300 a second against 1,000 new ones, so they waited for over a minute.
- **A restart's longest wait is 6 s,** and it dropped 4 of 25,000 clients. We did not trace either.
