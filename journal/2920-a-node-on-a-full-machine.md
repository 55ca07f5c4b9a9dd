# 2920. A node on a full machine

**The problem.** The target's five machines are over four fifths busy before any fault, with five nodes on each ([2681](2681-the-target-with-placement-and-spares.md)). Profiles were flat, and gains of a few percent were lost in the noise between runs.

**The method.** Four nodes of 8,000 clients ran in one cluster, with TLS, placement, spares and churn. They shared nine cores with Postgres and the load, which filled those. `--levada` named a script that gave each node another build or setting, so all met the same noise.
Four equal nodes differed by up to 3% from their mean. Each figure below is from one run of 40 s, and is a share of the unchanged node's cores in that run.

## Waits that more cores do not end

A node runs on as few cores as it can, since each hand-over between goroutines wakes an idle one ([172](0172-fewer-cores.md)). It took one more for good whenever its work had waited 12 ms a few times, and gave one back every 10 s.
We logged that number. **A node that used 0.8 of a core ran on five to nine.** Its waits came from the machine's own queue, which more threads only lengthen. So the saving was off just where it was needed.

| | cores | ran mostly on | open: median; p99, ms |
|---|--:|--:|--:|
| before | 1 | 5 to 9 | 12; 491 |
| at most one core more than the work needs | 0.94 | 2, and 9 for a third of the time | 15; 518 |
| … and all cores only after a wait of 25 ms, or for a backlog of 20 | 0.89 | 2 | 17; 509 |

With a wait of 40 ms, a node stayed on one core and took 0.86. A hot row, a large commit and a crowd still get every core at once.
We had dropped "calling for all cores later" in [2741](2741-what-is-left-in-a-node.md). That trial switched every 10 s, which is too soon for the number to come down.

## A wrong turn: fewer workers at the lock

About half of a small patch is made under the engine's lock, so in a burst most workers only spin. For a while, a worker that had waited for the lock with another behind it went back to sleep.
That node took 0.84, and we kept the rule. But its spinning had fallen only from 1.0% to 0.2%: the rest was that it had come to run on one core, and its median open took 26 ms. We had not measured a node with cores to spare, and the rule then held a crowd to two workers.

| `go test ./internal/engine -bench ingViews -cpu 8`, thousands of views a second | opened | repaired |
|---|--:|--:|
| without the rule | 35; 30; 32 | 113; 110; 136 |
| with it | 16; 16; 19 | 80; 94; 103 |
| … only while workers spin for half as long as they work | 18; 25; 27 | 92; 108; 123 |

It is taken out again.

## A longer delay

A frame costs a node 16 µs, and a VM of the target about 30 more for its tunnel. With `--hold 200ms` a node made 0.76 of the patches, with 0.92 of the cores.

That would cost a node with room its p99 for nothing. So the delay doubles only as **the machine** goes from 60 to 75% busy. That is measured on the cores that the node may use, whoever uses them, and includes what a VM's host takes.
The node's own use cannot tell: each of the target's takes an eighth of its cores. A delay that the operator has set stays as it is.

## Both, on an idle machine

Five nodes with 40,000 clients shared five cores, and all else had 26 others. Tallyboard was at scale 0.2, with 800 commits a second and TLS. Three runs of 30 s each, in turn. The later build still had that rule.

| | `ebb8d252` | `f16e54b1` |
|---|--:|--:|
| clients a core | 9,198; 10,328; 10,315 | 10,947; 11,127; 11,377 |
| patches a second | 41,300 | 36,500 |
| commit, median | 95; 89; 93 | 128; 117; 112 |
| commit, p99 | 325; 292; 273 | 285; 292; 285 |
| … without the hot row | 173; 170; 173 | 235; 225; 235 |
| open, p99 | 131; 143; 120 | 112; 117; 103 |
| the hot row, median | 404; 354; 332 | 354; 378; 347 |

**That is 8% by the medians, where the two tables above promise 18.** This machine was only 72% busy, and 66% afterwards, so the delay grew by less than half. The hot row did not change: it needs the same writes on the same cores.

## What gained nothing

| | cores | |
|---|--:|---|
| Profile-guided optimisation, from four nodes' profiles | 1.00 | The time is in the kernel and in misses of the cache. It would also add three core-minutes to a clean build. |
| A timer slack of 4 ms, in place of 1 | 0.96 | Near the noise, and it would delay an idle node's timers. |
| `GOMAXPROCS=1` | 0.83 | The node fell behind, and took twice the memory. |
| At most three cores during a crash | 0.99 | |
