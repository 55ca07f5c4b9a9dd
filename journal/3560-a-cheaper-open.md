# 3560. A cheaper open

**The problem.** Opening queries is over a third of a node, and a dead machine's clients wait for the sum of their resumes.
The aim was a third off each. The profile is flat ([2741](2741-what-is-left-in-a-node.md)): at full size, hydration has 10% of a node,
compiling 3%, records 2.4% and freeing rows 1.3%, and no function of ours has over 1.3% but the prefetch.

## The method

Gains of 2% are lost between two runs of the lab. So a program ran the real engine on a node's own copy at scale 0.1, without sockets.
It kept 3,000 of a workload's clients, and replaced one after another, twelve at a time. Several builds ran on the same core, and took
100 turns each in a random order. The figures are their processor times, as shares of the first build's.
Two processes of one build differed by up to 2%. Every build sent the same bytes, with the same digests.

With two clients that took turns, so that all stayed in the processor's cache, a row cost about two fifths as much to hydrate. So both computing and waiting for memory count.

## What each change gains

Each row has the changes above it. Tallyboard was run twice.

| a first load | Tallyboard | Quaydesk |
|---|--:|--:|
| A relation's windows are filled 16 at a time, and their rows are copied 32 at a time. | 0.95; 0.91 | 0.95 |
| A prepared compilation is one array of steps, and not a node for each question. | 0.93; 0.93 | 0.95 |
| Sets are sorted by dealing into a second array. A view's routes are sorted only if a later tick has to be searched for them. Readers and route keys are reused, and a bucket of routes keeps a third free in place of a fifth. | 0.91; 0.90 | 0.93 |
| A form shares all but its key with the others of its pattern, and so has 32 bytes. | 0.89; 0.88 | 0.89 |
| … but without telling the copy which ranges come next | 0.91; 0.88 | 0.92 |

**Telling the copy ahead had been dropped three times** ([32](0032-cache-misses.md), [241](0241-prefetches-that-did-not-overlap.md), [2741](2741-what-is-left-in-a-node.md)). It is worth 2% here, which those methods could not have seen.
It now also serves the keys that a subquery gives, and the ranges of a list of values.

Copying a row had been a chain of four waits: the shard, the row's slot, the row in that slot, and the shard's last slot, which showed whether it was full.
A batch waits once for the slots and once for the rows, and the shard remembers the last.
A batch of windows ends early once it has 32 rows. Otherwise 16 windows, each within the budget, would be read before their sum was checked.

A resume's table of keys has left the cache by the time that its views are open. Fetching it in one sweep took that lookup from 5.3% of a resume to 2.9%.

Each further change was timed against the build before it, with two processes of each:

| | | |
|---|---|--:|
| When a view had been hydrated, its group read the views of all its queries, to see whether any had failed. It now reads those of the unready queries only. | a pane of Tallyboard | 0.97 |
| A list without an order was sorted again and again, only to count its rows for the budget. They are now counted by their keys. A gate that gives up, such as the channels of a busy user, is mostly never sorted. | a first load of Parleyhall | 0.93 |
| A view that gave up threw away the memory of its pass. That is now emptied and used again, which halves the garbage. | the same | 0.98 |

With them came three small savings, which were together under 1% of a resume: a row's hash is computed once, a short range is counted in one leaf, and a few dropped queries need no map.

## All together

The last build also had the other changes of that day, among them [shared comparisons](3540-a-shared-view-is-compared-once.md), which made a pane's patch about a fifth dearer.

| against `21a0660b`, two processes of each | time | allocations |
|---|--:|--:|
| Tallyboard: a first load | 0.91 | 560 for 613 |
| … a resume | 0.88 | 556 for 613 |
| … a pane | 0.95 | 128 for 144 |
| a first load of Quaydesk | 0.94 | 934 for 1,130 |
| … of Grantham | 0.93 | 323 for 349 |
| … of Parleyhall | 0.84 | 417 for 551 |

**That is a tenth, where the aim was a third,** and by the profile's shares about 2% of a steady node. The lab cannot show so little.
In one crash of each build, with a core for the survivor, 1,950 clients resumed in 3.4 s, against 4.2 s for `f8299e67`. The two profiles had the same seconds of hydration, on a machine whose speed varied by a fifth.

**What stands in the way.** A load of Tallyboard sends about 570 rows, and three fifths of its time is hydration. Each row is sought, checked, copied, sorted into a set, routed and later freed, and none of those steps has a tenth of the whole.
A third would need fewer rows to be hydrated for each client, which is a matter of [placement](2700-placement.md). Matching and repairs were profiled, at 2.5% and 4.3% of a node, and were left as they are.

## What failed

| | |
|---|---|
| Finding a block's address by arithmetic, and not in a table of slabs | The profile gave that table 1.3% of a node, and a first trial showed 3% off navigation. But there the turns went back and forth, so the builds at the ends had two in a row, on a warm cache. In a random order it was 1.00 to 1.05. |
| Fetching exactly the lines that a row has, up to eight, in place of two | 1.00, on Tallyboard and on Grantham. |
