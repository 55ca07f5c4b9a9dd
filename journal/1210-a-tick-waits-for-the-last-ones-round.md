# 1210. A tick waits for the last one's round

**The problem.** Two faults had never been profiled.

- At three times its load, a node fell 15 to 30 s behind, and delivered almost nothing until half of its clients had left ([1100](1100-what-a-crowd-waits-for.md#overload)).
- After a failover, nodes took 65 s over 30 s of commits, and refused 400,000 queries ([1190](1190-the-target-on-the-flat-engine.md#two-failovers)).

The first is `lab/ceilings/overload.sh`. For the second we built a node whose follower sleeps once for 30 s, and ran `scripts/measure.sh slice --scale 0.075 --commits 3000 --clients 5000 --node-cores 2`.
That shows the target's fault exactly: no deliveries for another 30 s, then 47,000 refusals, and only those end it.

## What got dearer

We read the node's counters every 100 ms, and took profiles. The copy was current after 4 s. The backlog had only moved from the log into the engine, where 30,000 tasks waited, and 80 new ticks a second came on top.

| what | why it grows with the lag | seen |
|---|---|---|
| A repair that adds routes looks through every later tick for what those missed. | The lag is thousands of ticks. | 38% of the node's time |
| If one of those ticks is large, the view looks at all of it, and so is hydrated again. | A backlog came as many large ticks. | 300 to 650 a second |
| A client's views must meet at one tick, and keep a replaced result for only a second. | They are many seconds apart. | 110 patches a second, where 23,000 are usual |
| The review of who pays for each waiting shared view, and the survey of each client's lag. | Everything waits. | 5 to 9%; up to 5% |

So repairs sank from 7,000 a second to 400 on two full cores. [1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md) made it cheap for *one view* to be behind.
[1011](1011-one-pacer.md) trusted that for a whole node, and removed a tick's wait for late tasks. That was wrong, and is most likely why overload became worse than in 0.1.0.

## The design

**The backlog stays in the log, where it costs nothing.** The queue is in order of due times, so a new tick's tasks would only wait behind those that are due. Taking that tick later loses little, and merges all that comes meanwhile.

1. **Rounds.** The next tick waits for two passes through the queue: the tasks that were due at the last tick, and then the patches that those queued. Tasks that are not due do not count, so neither a user in debt nor a bulk job holds anybody up.
   A round costs at most a repair for each view and a patch for each client, however many commits it has. On a node with time to spare it ends within the 5 ms between ticks.
2. **A backlog is one tick.** The reader gave at most 512 KiB at once, which is about a second of commits. It now goes on to the latest version that it has heard of, up to 16 MiB.
   Such a tick counts as bulk work, which is spread out for the sake of bystanders. It has none, so its round also waits for what falls due within half of the time that it covers.
3. **A tick's wait counts** as part of the pacer's hold, and as lateness for the admission of arrivals.
4. **The review and the survey** slow down as the queue is late.
5. **No refusal for waiting one's turn.** For a user who has no debt, a query's 30 s count from when the node was last full.

*Lost, on paper:* an index of the recent ticks' keys, to make the look through later ticks cheap. It mends one row of the table, and leaves a frame for each tick.
*Lost, on paper:* a hold that grows with the backlog. It merges patches, but not repairs, and views still do not meet.
A bound on a round's length, such as 0.1.0's 250 ms, would bring the whole table back just when the node is furthest behind.

## What it gained

The two builds ran in turn on a 32-core VM of their own, with the four cases side by side. Of three runs each, the host starved both first ones, and took 5% of the time in the second run "before". The table has the last two of each.

| | before (`ab136d6f`) | after |
|---|--:|--:|
| **30 s of commits:** seconds until clients are current, to within 3 | 32; 32 | 4; 5 |
| … refused queries | 46,978; 50,617 | 0; 0 |
| **overload:** deliveries a second at twice the load | 28,000; 34,700 | 32,500; 32,600 |
| … at three times | 34,600; 27,700 | 40,300; no report |
| … the second as a share of the first | 1.23; 0.80 | 1.24 |
| … at three times, the worst p99 of any 5 s, in s | 5.5; 22.2 | 2.0; 2.3 |
| … misses | 193; 17,429 | 0; no report |
| **a node at 93% of its cores** (the crash's steady part): commit p99, ms | 2,599; 325 | 185; 220 |
| … open p99, ms | 4,277; 773 | 140; 149 |
| **the crash:** seconds until the last is current | 12.5; 13.6 | 12.2; 13.2 |
| … the others' p99, ms | 1,024; 650 | 490; 679 |

The run without a report met our limit of 165 s after its load had ended. These runs compared only two states each with SQL, and found no wrong answer.

**Each change by itself.** We have no runs that part 1 from 2, since neither works alone: a round for every 512 KiB gains on the log only slowly. On a busy, shared machine, one run each:

| | |
|---|---|
| 1 and 2, on a core that other work shared | Still collapsed at three times, with 38 s of lag. The review and the survey took 13%, and 500 views a second were hydrated again, because a round ended before its bulk work had. |
| … with 4, and with the passes after the wait for bulk work, on a core of its own | The review and the survey took under 3%, and no view was hydrated again. The p99 was 5.5 s: lateness now began from nothing in each round, so arrivals were let in. |
| … with the wait as lateness | 39,000 deliveries a second, a p99 of 3.0 s and no miss. The old build ran beside it, and had 33,900, 6.9 s and 751. In a quieter minute the old build had 39,200, 2.1 s and none, so it is near its cliff here, and not always over it. |

5 changed no run, since no round lasted 30 s. Only its test shows it.

Catching up took about 9 s of a core for 105,000 commits. That is 0.09 ms a commit, where steady work takes 0.4. Applying the backlog to the copy is a quarter of the time, and is on one core.

## Further runs

These are of `18cb728a`, one each, on a busy, shared machine.

- **Three times the load:** 42,300 deliveries a second, a p99 of 1.8 s and no miss.
- **A large change,** where we feared that rounds would hold up bystanders. Bulkhaven ran beside the build before. The commit p99 was 679 ms against 724, and the longest wait of a bystander 478 against 564. There was only one such change.
- **Answers after a tick of 30 s:** Quaydesk with 600 clients and 400 commits a second. 300 states and 285 snapshots agreed with SQL.
- **A lost slot,** with two nodes of one core that were 90% full, at 2,000 commits a second. No commit waited over 7.2 s, no query was refused, and 30 states agreed with SQL.
  **That run failed,** since 2 of its 3,000 clients took their node for silent. They left while the copies were being compared, before the backlog was taken. We did not find why, or try the build before; see [1211](1211-whom-a-heartbeat-waits-for.md).

## What is left

- **A crowd gains nothing.** Its node already held changes for 140 ms, and admission keeps rounds shorter than that.
- **A change now waits for up to two rounds,** since it may just miss a tick.
- **Two thirds of an overloaded core are not the engine's,** and do not merge: frames and heartbeats 23%, arrivals and departures 13%, collections 9%, clients' writes 9%. On a core that is three times slower, those leave the rounds almost nothing.
  In the run that the host starved, the node was 14 s behind at three times its load, against 31 before.
