# 689. Eight cores against two, on a real node

**The aim** is that a node with 8 cores does 3.4 times the view work of one with 2. [591](0591-one-lock-and-eight-cores.md) measured 2.4 in a benchmark. **On a real node we got 2.6 and 2.9, which misses it.**

**How we measured.** No workload fills 8 cores by itself, so we replaced clients faster than the node could load them (`--churn`). Nearly all of its work is then opening real queries, under the workload's own commits. The figure is the work of hydrations and repairs,
in rows read, over 20 s. Each is one run without TLS, with the node pinned to its cores. Many clients never load in such a run, which the reports count as misses. No answer was wrong.

| | the node's cores | how many were busy | view work a second, millions | against 2 cores | for each busy core |
|---|--:|--:|--:|--:|--:|
| Murmurwell | [2](runs/cores-2-murmurwell.json) | 1.84 | 1.35 | | 0.73 |
| | [8](runs/cores-8-murmurwell.json) | 4.86 | 3.55 | **2.6** | 0.73 |
| | [7](runs/cores-7-murmurwell.json), loading 128 clients at once in the place of 32 | 5.23 | 4.13 | 3.1 | 0.79 |
| Silverfold | [2](runs/cores-2-silverfold.json) | 1.96 | 1.27 | | 0.65 |
| | [6](runs/cores-6-silverfold.json) | 5.02 | 3.75 | 2.9 | 0.75 |
| | [8](runs/cores-8-silverfold.json) | 4.79 | 3.72 | **2.9** | 0.78 |

Silverfold's runs on 2 and 6 cores are of a commit half an hour older than the others.

**A busy core does as much with eight as with two, but the node kept only five busy.** The lock is not yet the limit for this work: a profile of Murmurwell on 8 cores has 6% of the time in waiting for it, and under half a core in holding it to take and hand in tasks.
We know of two other causes, and have not told them apart.

- A node loads at most 32 arriving clients at once (`limits.loading`), and all 32 places were taken throughout. A client keeps its place while it waits, too. With 128 places, 7 cores did more than 8 had.
- The machine was shared, and other processes ran on the node's cores during the run on 7, and perhaps during those on 8.

So the next step is the same runs on an idle machine, and a default for `limits.loading` that grows with the cores.

**Tiny repairs are another matter.** When one row changes in 5,000 views and 6,667 clients' replicas, nearly half of the processor time is spent under the lock, so more than two or three cores cannot help.
[686](0686-one-registry-against-fixed-shards.md) has the design without that lock.
