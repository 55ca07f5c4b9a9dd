# A gap that follows the load

Replaced by [1011](1011-one-pacer.md).

**Problem.** The least time between one client's patches was 25 ms on every node. [144](0144-ticks-and-gaps.md) had found that
5,000 clients do better with 10 (a p99 of 20 ms, not 35, for 23% more frames), and [100](0100-the-first-slice.md) that the slice
saves a tenth of its cores with 60 and keeps its p99, which the hot row sets.

**Options.**

1. A flag, as it was. Nobody will set it, and a node's load changes through the day.
2. Follow the share of the cores that is in use. That is read by the clock, so a busy neighbour moves it.
3. Follow the patches a second. What a gap saves is frames, and they matter only when there are many.

**Choice.** 3 (4bd4690): 2 µs of gap for each patch a second, between 10 and 40 ms. A longer gap makes fewer patches, so it
settles by itself. The slice settles near 36 ms. I did not go to 100 ms, though the aim for the wait would allow it and it
saves a fifth of the cores: the wait is the first number, and a workload with no hot row would pay all of it.
`--patch-gap` still fixes the gap. [945](0945-runs-of-the-first-engine.md) has it measured on an idle machine.

**Afterwards.** On an idle machine, one run each of the slice at 0b2d6c1: a fixed 10 ms used 1.13 cores, this gap 1.16, and 100 ms 1.11,
for a p99 without the hot row of 34, 56 and 115 ms. So the saving that this rests on did not show, and a fixed 10 ms may simply be better.
One run each cannot settle it, and they were made before [172](0172-fewer-cores.md), which changed what a wake-up costs. It needs alternating runs.
