# 682. Choosing a plan by counts, against racing at every depth

**The problem.** A lookup has several access paths, and no statistics. It can ask the copy to count their ranges, or it can run them all and see which ends first. [583](0583-plans-by-cost-and-our-own-indexes.md) chose counts without
building the other, on the guess that a race costs more than most subqueries do. We have now built both in the same engine (`7255650`, where `RACE_PLANS=1` or the test's `-racing` selects the second).

1. **Counts** is the planner of [681](0681-plans-that-go-by-progress.md).
2. **Racing** counts nothing. Every lookup, at any depth, runs up to 16 paths side by side, in turns that double in length. The last winner goes first, and its turns are four times as long. No scan starts again, and where there is
   an order, all paths move on from the latest row that any has found. It shares everything else with the first, including the drivers that answer their subqueries. We spent far less on tuning it.

**The test of plan quality,** on schemas 201 to 248, on which neither was tuned:

| | counts | racing |
|---|--:|--:|
| within three times the best | 98.7% | 90.6% |
| allowing 100 reads more | 99.6% | 93.6% |
| without a subquery | 99.3% | 96.7% |
| all reads, as a multiple of the best plans' | 1.10 | 1.60 |

**Five apps,** each for 40 s with 2,500 clients at scale 0.2. The two designs ran at the same time on one busy machine, once each, so trust the counted work more than the cores. Every answer that was checked was right.

| | work of hydration, millions: counts | racing | cores: counts | racing | own indexes, MiB: counts | racing |
|---|--:|--:|--:|--:|--:|--:|
| Quaydesk | [3.6](runs/plans-counts-quaydesk.json) | [4.2](runs/plans-racing-quaydesk.json) | 0.67 | 0.68 | 76 | 76 |
| Murmurwell | [15.3](runs/plans-counts-murmurwell.json) | [18.2](runs/plans-racing-murmurwell.json) | 0.57 | 0.65 | 11 | 41 |
| Silverfold | [14.5](runs/plans-counts-silverfold.json) | [18.6](runs/plans-racing-silverfold.json) | 0.50 | 0.63 | 132 | 135 |
| Cratewright | [5.9](runs/plans-counts-cratewright.json) | [8.8](runs/plans-racing-cratewright.json) | 0.29 | 0.32 | 109 | 185 |
| Parleyhall | [10.9](runs/plans-counts-parleyhall.json) | [**10.2**](runs/plans-racing-parleyhall.json) | 0.41 | **0.38** | 24 | 41 |

**We kept counts,** and removed racing in `e941f17`. It does less work on four apps of five. A race pays for every loser, and the node takes that for waste and builds further indexes.

**Our guess had the wrong reason, and racing is closer than we thought.** A short lookup ends within the favourite's first turn, and so never races at all. Racing loses on the long ones, where a count would have ruled a path out for the price of
a few rows. It took 140 lines where pricing takes 350, and it won on Parleyhall. Had the copy no cheap counts, it would be a sound design.
