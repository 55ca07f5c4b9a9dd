# 1241. Where a large change waits, and why Quaydesk stalls

**The problem.** Bulkhaven's p99 was 412 to 480 ms, and one run of Quaydesk had stalled for 5 s. We suspected a long hold of the engine's lock, or a periodic pass over all views.

A private build logged each hold of over 4 ms, the time of each plan's steps, and every 50 ms the queue, the cores and the collector. Each figure is from one run, without the checker.
*Quiet* runs have 3 cores for the node and the clients of [the figures](../docs/figures.md). *Small* ones have a third or a fifth of those on one busy core, so only their processor time means anything.

## Quaydesk

In a quiet run of 50 s, the longest hold was 26 ms, and still a commit waited 3.3 s. **The node is nearly full.** It uses 1.8 cores in a calm second, and seldom gets over 2.5 of its 3 while it sends.
A collection comes every 2.5 to 3 s, and takes a third of the node for 400 ms. Each leaves a p99 of about 300 ms. When one meets a hot row and a bulk update, the backlog takes seconds to drain.
Meanwhile the queue is never empty, so whatever is in the wrong line waits for all that time ([1240](1240-five-ways-into-the-wrong-line.md)). We did not see the stall of 5 s again, and only infer that it was of this kind.

No part of the profile is large, so we took the largest that were waste:

| what | gain, by itself |
|---|---|
| **A search was repaired for every ticket of its team,** since a pattern may run only on a row that has passed the read rule, and the rule has subqueries. But most rows pass it by their own cells. For those, the filter and the hydration now go straight to the pattern. | In small runs, 19,568 steps became 5,536, and the plan's 475 ms became 252. It was a third of all work on views. |
| **A patch read all its client's views,** under the lock, whenever one of them was behind. It now reads those that have changed. | That was 2.6% of the node's time. |
| **Matching 1,024 rows took up to 30 ms** where their keys need parents or children. Such rows now go 128 at a time. | not measured |

**Not done.** Running plain patterns on hidden rows too would spare the remaining repairs, but then the work on a hidden row would depend on its text.
The garbage, 50 MB a second, has no source of over a sixth. And the views that one ordinary tick hits are still queued in one hold of the lock, which took 26 ms for 6,667 during a collection.

| quiet runs of about 40 s | commit: median, p99, longest | a bystander | node cores | KB a client |
|---|--:|--:|--:|--:|
| with only the mends of long repairs in 1240 | 44, 583, 3,300 | 1,281 | 2.19 | 99 |
| with the rest of 1240, the three above, and collections put off | 17, 311, 771 | 272 | 1.86 | 99 |
| **not kept:** also 4,096 mentions, and ticks that wait for their round | 21, 395, 883 | 883 | 1.84 | 91 |
| `30265160`, with all other work up to there | 17, 215, 380 | 175 | 1.80 | 88 |

The p99 of the second row is that of new incidents. That list is private for each of 6,667 clients, since its common view passes over more than 512 hidden rows and gives up. The third row allows it more.
That saved memory, and showed no gain in the waits, so the limit stays. Earlier runs of one build differed tenfold in p99, so these single runs prove little.

## Bulkhaven and Earshot

- **Half of matching was sorting.** Each of Bulkhaven's 14,400 rows has dozens of keys for its words. A row is now split only if somebody searches under its other columns, and keys that no view has are dropped before the sort.
  In small runs, matching took 191 ms, and now 77.
- **A large change brings on a collection,** by its own garbage. During one, Earshot hydrates a fifth as many views.
  A collection now waits for the end of a burst, until the garbage is half as much again. We have not shown what that gains. Staging a large transaction makes more garbage than that, so a collection can still begin just before its commit.
- **Staging often shared one core with the ticks.** Bulkhaven's large tick then began 76 and 114 ms after its commit, against 35 and 48 on three cores. Staging now asks for all cores.
- **What is left.** Bulkhaven's last client waited 344 ms in the best of four such commits, and up to 532. Of the 344, about 35 pass until the tick, 70 in matching, 150 in 8,000 repairs, and the rest in the last 3,000 patches. All three cores are busy throughout.
  One run of `30265160` had a p99 of 2,186 ms. Its machine was disturbed: the node got under one core while tasks waited, and the lab itself lagged by 277 ms. So Bulkhaven has no good figure for the final build.

**A wrong guess.** We thought that the node went back to one core during a change of access, since the queue shows only the first small task of each client. The log showed three.

## Nine more apps

One run each of `ee4c080f` and of `ee0da3d7`, which is before all of the above: 30 s, with the checker, on a quiet machine of 32 cores, three apps at a time. No answer was wrong.

| 0.1.0 → `ee0da3d7` | commit p99, ms | a bystander, ms | clients a core | KB a client |
|---|--:|--:|--:|--:|
| Parleyhall | 101 → 83 | 110 → 105 | 8,536 → 8,807 | 136 → 66 |
| Ledgerwick | 36 → 54 | 43 → 54 | 9,364 → 9,804 | 96 → 45 |
| Quillnest | 125 → 61 | 352 → 141 | 4,732 → 4,793 | 182 → 76 |
| Murmurwell | 825 → 370 | 177 → 338 | 4,427 → 5,802 | 200 → 99 |
| Silverfold | 158 → 108 | 124 → 60 | 8,170 → 9,247 | 186 → 109 |
| Cratewright | 93 → 103 | 67 → 63 | 10,369 → 12,078 | 154 → 76 |
| Wardlight, at scale 1 | 636 → 304 | 736 → 228 | 11,455 → 13,551 | 72 → 48 |
| Grantham, at scale 1 | 5,312 → 60 | 7,503 → 36 | 3,207 → 8,738 | 326 → 61 |

Longview's later run was cut off before its report. None has a cliff, but only Grantham has twice the clients a core. Murmurwell's waits are for rows that thousands of private feeds have, several times a second.
