# 2740. What sets the length of a tick

[2563](2563-longer-delays-under-load.md) let ticks grow to 25 ms apart as a node uses its cores. That rule had three faults. All figures here are from a **shared machine** whose speed moves by half, unless they say otherwise.

## Writers waited for ticks

`lab/ceilings writes -unlimited` had fallen from 12,800 to 19,800 a second to 10,700 ([2570](2570-the-crowd-and-bulk-jobs-on-an-idle-machine.md)). Its 500 users each wait for an outcome before they write again.
The three runs agreed to 1%, which suggests a clock: 500 users at two ticks a write make 10,000 a second. The writes themselves made the node busy, and so made its ticks long.

| suspect | finding |
|---|---|
| Compiling the SQL | 15 µs a write here. The 240 µs that we remembered is Tallyboard's, whose rules have subqueries. |
| The fence | It is in every run below, so it is not what pinned the rate. |
| Long ticks | 10,900 and 13,300 a second with them; 12,700 and 15,200 without. |

A longer tick saves cores only where its patches carry others' changes. So ticks shorten again as the share of patches that settle a write goes from a fifth to three fifths. On Tallyboard that share is under a hundredth.
We did not let each pending write end a tick: a node of the target has 70 a second, and would never have had a long one.

**We have no run on an idle machine.** On an overloaded one, three pairs in turn made 4,600, 5,700 and 4,700 a second with `cfea3f0c`, and 6,700, 6,500 and 4,900 now. Their shares of pgbench's rate were alike, at 0.73 to 0.98.
Those rates are too low to meet the clock. The later build also had other changes to writes.

## Nodes that share a machine looked idle

The pacer went by the share of its cores that a node used. On the target, three to five nodes each see all eight, and each uses a tenth of them. So they made 67 ticks a second in [1292](1292-the-target-once-more.md), and only the link gave them a delay.
The pacer now counts cores beyond three as somebody else's, and ticks are longest from 0.6 of a core.

Two nodes with 300 clients each followed 3,000 commits a second side by side. Following the log took 0.102 of a core with short ticks, and 0.076 with long ones.
With 8,000 clients each, sending and following fell by 0.6 s in 25, but the whole node gained nothing that we could measure. We kept the rule, since a node should not behave differently for cores that it does not use.

## Batches came five times for each tick

The tailer sent a batch every 5 ms, and each woke every node. It could not know that all of them would leave it for 20 ms more. A fixed longer gap would add to an idle node's wait, and on a busy one a commit would wait twice.

Each subscriber already tells the tailer once a second that it is there. A node now adds the gap between its ticks, and the tailer keeps to the least of those. The node is ready a little sooner than it says, so its tick begins when the batch arrives.

Two nodes with 8,000 clients each, at 600 commits a second, switched between the two within one run:

| | to the node; then to its tick, ms | tailer and log, cores | a node, cores |
|---|--:|--:|--:|
| every 5 ms, two phases | 7; 11 | 0.25 | 0.76 to 0.86 |
| as the nodes ask, three phases | 16; 1 | 0.18 to 0.20 | 0.66 to 0.80 |

The wait only moves. The nodes' gain is near the noise; by the profile it is about 0.02 of a core each.

## An unloaded node

Its median is 3.4 to 4.2 ms, where `cfea3f0c` had 3. The new histograms in `/stats` put under 1 ms of that in the node: 0.2 for the tick, 0.2 for the repair, 0.3 in the queue, and the writes to a dozen sockets.
The rest passes before the commit reaches the node, and includes [the fence's](2000-a-fence-before-each-delivery.md) round trip and flush, which that entry measured at 0.5 to 0.7 ms. **So the bound of 3 ms is missed by about the fence,** which no promise lets us skip.
