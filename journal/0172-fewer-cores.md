# Fewer cores are cheaper

**Problem.** [170](0170-a-flat-profile.md) left a flat profile at about 1.1 cores, and I had given up on wake-ups. Then one run
came out at **0.58 cores**, with every function at half its cost. It was an accident: other programs had been let onto the node's
cores, so the node ran in long turns, 2,300 times a second and not 6,000. Its p99 was 919 ms. With real-time priority on the
same busy cores it was back at 0.97.

So a wake-up costs far more than the 12% that `perf` charged to the scheduler. Go wakes an idle core at each hand-over from
goroutine to goroutine, the work moves there, and starts on cold caches. That shows up as everything being slower.

**Measured.** One run of the slice on three cores, switching `GOMAXPROCS` every 5 s (busy machine, real-time priority;
medians of six or seven phases):

| cores that Go may use | cores used | wake-ups a second |
|---|---|---|
| 3 | 1.05 | 7,300 |
| 2 | 0.90 | 5,500 |
| 1 | 0.75 | 2,000 |

In most seconds the p99 without the hot row was 44 to 55 ms in all three, since the gap sets it. But the hot row needs all cores,
and the run's p99 was 162 ms. My first try at this showed no difference at all, because the switch had not been compiled in.
An earlier whole run on one core had been saturated, on a slower day, and I had wrongly read that as no gain.

**Options.**

1. Fewer hand-overs, by hand: sockets read in batches, a loop that wakes only for ticks. Tried in 170; they removed a quarter of
   the wake-ups. To remove the rest, the loop would have to send and open by itself whenever it has time: a second path for each.
2. Tell operators to set `GOMAXPROCS`. Then the hot row and a crash have one core too.
3. Change it as the work comes.

**Choice.** 3 (dab6cd2). Every 10 ms a goroutine goes to the back of the run queue, and times its wait. Over 12 ms, the node takes all
its cores; so it does when a tick concerns a thousand groups. After 80 calm ms it goes back to as many as it has been
using. A number that keeps work waiting more than once a second is left alone for ten. The wait, not the load, is the signal,
because it also sees a core that is stuck in a page fault or a system call, and a machine that is short of cores. In those cases the node
simply runs as it did before.

Go cannot change the number during a collection, which is just when more are needed. So the same goroutine starts each
collection a little early, after taking all the cores.

| the slice, one run each, busy machine | cores | wake-ups | commit p99 | without the hot row | open | first load |
|---|---|---|---|---|---|---|
| `GOMAXPROCS=3`, which turns this off | 0.96 | 7,800 | 87 | 67 | 61 | 78 |
| dab6cd2 | 0.83 | 3,100 | 97 | 65 | 56 | 105 |

**What it costs.** About 2 ms at the median, a stop of the world at each change, and up to 12 ms and a look before a sudden load has its
cores. Two runs cannot tell whether the p99 pays too; [945](0945-runs-of-the-first-engine.md) has runs on an idle machine.

The [hour of churn](0243-a-second-hour-of-churn.md) ran with this turned off. Nineteen minutes of the same at fe20f93, with it on, had no miss or violation,
a p99 of 15 ms, and from 114 to 140 MiB for a node, with its goroutines level.
