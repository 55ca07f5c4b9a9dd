# 2680. Where the time goes on the target

**The question for separate machines.** The target was last run at `83b3be5f` ([1292](1292-the-target-once-more.md)). Since then it has gained the fence, crowd mode and bursts that go first, each judged on one machine, where a frame crosses loopback and a killed node resets its sockets at once.
With 200,000 clients over real links, where does the time of a commit, a hot row, a silent machine and a failover go, and how far is each from what the hardware could do? The answer chooses the next work on speed.
The smallest cluster that answers it is the target's own five machines of nodes, with about 85 more cores for Postgres, the log and the load.

## How it was measured

`scripts/target.sh`, with TLS, 200,000 clients, 50 million rows and a synchronous standby. The lab's report now has a field `where` ([its manual](../lab/README.md#where-the-time-goes)).
Nodes time each step of a commit, a monitor on each machine reads `/proc/stat` each second, and the load notes which node made each delivery of a hot row and took each client back.

The machines were shared VMs, whose traffic goes through a tunnel on their own cores. **Our first cluster was useless:** its hosts took half of Postgres's time and of the standby's, and Postgres made 815 of 2,000 direct writes a second.
For the second we started 26 VMs, timed a fixed loop on each, and gave the quietest to Postgres and the nodes. Their hosts still took 2 to 13% on average, and during most hot rows a host took over a fifth of some machine.

| run | build | nodes | placement and spare sockets | valid |
|---|---|--:|---|---|
| [A](runs/where-15-nodes-without.json) | `7d920a7c` | 15 | off | yes |
| [B](runs/where-15-nodes.json) | `7d920a7c` | 15 | on, but a node has files for only a third of its spares | no: 1,786 direct writes a second |
| [C](runs/where-25-nodes.json) | `7d920a7c` | 25 | on | no: 1,667 |
| [D](runs/where-failover.json) | `577fb3a7` | 25 | on; one restart, and a failover | yes |

Each is one run of 90 to 150 s. Each had 20 states, 200 final states and about 10 spot checks compared with SQL, and no wrong answer. Five nodes' copies do not fit on a machine's disk, so its nodes began from hard links to one copy's runs.

## The first table

Times are in ms unless they say otherwise. "Half, 90%, last" is when that share of the nodes had finished.

| | took | the limit | half, 90%, last | what the nodes' machines did | why the last were last |
|---|--:|--:|---|---|---|
| **A commit** (A), median; p99 | 185; 596 | 25 | | 43% computing, 22% in the kernel and the tunnel, 0.1% on disk, 6% stolen, 29% idle | The slowest 1% are the hot row's. |
| … until a node has it | 88; 300 | 20 | | Postgres: 75% busy | It waits for the fence's commit, in Postgres's queue. |
| … the same in C | 332; 700 | 20 | | Postgres: 87% busy and 4% stolen, with 467 active backends | The same. |
| … tick and repair | 19; 150 | 3 | | | |
| … the pacer's delay | 48; 100 | 0 | | | It is deliberate. |
| … making the patch, and the queue for the link | 25; 350 | 2 | | | They are behind a hot row. |
| **A hot row** (A), median of 11 tries | 756 | 360 | 607, 739, 750 | 110,000 segments a second on each, before the burst | No node was last in over 2 tries. There is hardly a tail. |
| **A silent machine** (A) | 57 s | 8.5 s | 52.9, 55.8, 57.4 s | 47% computing, 23% kernel, 9% stolen, 21% idle | A host took 19% of one survivor. That fell seconds behind, and 14,000 more clients left their nodes. |
| … (B) | 26 s | 8.5 s | 24.7, 26.1, 26.5 s | 56%, 26%, 5%, 13% | All were full. Clients waited 8 s for a turn to load. |
| … (C) | 17 s | 8.5 s | 13.4, 16.1, 17.1 s | 57%, 27%, 3%, 12% | The slowest machine's clients took 3 s longer. The very last were a few unrelated drops. |
| … … its clients notice | | 1.8 s | 2.1, 2.4 s of the clients | | |
| … … and are current | | | 5.9, 9.5 s; 99% in 13.5 | | |
| **A failover** (D), from the promotion | 99 s | about 5 s | | Postgres was full throughout | See below. |
| **Cores** (A, B and C alike) | 21.3 | about 6 | | | |

The steps of a commit are means, with the upper end of the p99's bucket.

**How the limits are counted.**

- *A commit:* two commits that wait for the standby, the app's and the fence's, at about 7 ms each; three hops at half of a round trip of 3 ms; and the 3 ms of an unloaded node.
- *A hot row:* that, and 30,000 frames on each machine's link, which carries 90,000 a second.
- *A silent machine:* 1.8 s to tell a death from a pause, and then 36,000 resumes at the 4.5 ms that one costs on these VMs, on the 24 cores that the survivors' kernels leave. That takes connected clients to cost nothing, and a resume to cost what it does today.
- *A failover:* a new slot, reading the gap's WAL, and one repair of each view.
- *Cores:* 150,000 patches at 7 µs; 1,000 handshakes at 0.6 ms; 35,000 hydrations at 65 µs; and following the log on 15 nodes, at 0.12 of a core each.

## What it showed

1. **The largest wait was Postgres's, and Levada caused it.** Its 1,000 row writes a second took 3.6 of Postgres's cores, at 3.5 ms each. The app's own 2,000 took 2.2. As Postgres slowed, each node opened more connections, and the fence queued behind them all. One machine had never shown this, since Postgres has cores to spare there.
2. **Recovery is computing, and not waiting.** So each machine needs less to do. Placement and spare sockets together took it from 57 s to 17, and ended the cascade. We first read the idle share as waiting, but most of it lay after a machine had finished.
3. **Neither saves cores here.** The lab replaces each client every 200 s, and arrivals are 42% of a node's time. A new client now shakes hands three times: at a random node, at its home, and for its spare. That costs what the shared views and the rare heartbeats save.
4. **A hot row is twice its limit, on every node alike.** It waits 115 ms for its patch and as long again for the link.
5. **The failover's scan is gone,** from 26 s to 9 ([2760](2760-a-repair-costs-what-changed.md)), but other waits took its place. A tailer needed 32 s for a slot on the flooded Postgres. Then nodes took a slow Postgres for a lost link, and handed over 111,000 clients.
6. **A restart of one node of 25** raised the cluster's p99 to 3.3 s, and dropped 560 clients. The node then waited 38 s for its check of the installation.
