# The awkward workload, again

**Problem.** Quaydesk served 5,700 to 6,200 clients a core, and should serve half of Tallyboard's. With 13,333 clients it ran two loops.
All runs here are of 30 s on 3 cores of a shared machine, where one build took 0.89 cores in one minute and 1.22 in another, and
the load often lacked cores. So I went by shares and counts; [the performance page](0945-runs-of-the-first-engine.md) has runs on an idle machine.

| of 0.94 cores, with 6,667 clients, by `perf` | |
|---|---|
| writing to sockets, one write for each delivery | 18% |
| the copy: applying commits, flushing and merging | 17% |
| ticks | 15% |
| the scheduler, and the runtime's monitor | 11% |
| patches, ends of grace periods, new subscriptions | 11% |
| opening and joining views | 9% |
| the collector and the allocator | 8% |
| reading and compiling queries | 6% |

No query was over a third of the views' time, and the views were a quarter of the node. With one loop, 13,333 clients took 1.31 cores.

## The second loop cost less than starting it

I had expected the views that two loops both run to be the cost, and planned to place groups by what they share. But in ticks
two loops took only a tenth more. What doubled was opening, joining and collecting: the second loop started in the
measured seconds, and 3,300 to 3,700 groups *moved* during them.

A two-second mean was enough to start a loop, so one collection could. Moves would then stop whenever the first loop was just under half
loaded, and begin again at every burst. And they went four at a time, each lot waiting for a round of the busy loop.

Now a loop must have been 70% busy for eight seconds, or be a second behind (2de59fb, 7362714). Moves go sixteen at a time,
until the loads are even (e866c38): 3,100 groups in about ten seconds.

| 13,333 clients, a very busy machine | loops | cores | of which ticks | opens and joins | collector |
|---|---|---|---|---|---|
| before, two runs | 2 | 2.39, 2.27 | 0.38, 0.40 | 0.44, 0.41 | 0.22, 0.20 |
| between them, with all that follows, and a threshold of 85% | 1 | 1.72 | 0.36 | 0.22 | 0.08 |

I then forced each choice. With one loop, 63% busy, a tick took 11 to 35 ms at the median from the copy to its patches, and 93 to 461 at p99, over
spans of 5 s. With two it took 6 to 14, and 52 to 235, for 3 to 8% more processor time. Hence 70%. That rests on one run each, in which clients' writes
were failing and being tried again, since my tailer was older than the node.

## What every workload gains

These are from one pair of runs, with all four changes between them; each line is the part of the profile that it should move.

| | commit | before | after |
|---|---|---|---|
| A timer slack of 1 ms for all threads | 6aaa57c | the monitor woke 2,580 times a second, for 44 ms | 930 times, 19 ms |
| Go's heap in huge pages | 6aaa57c | the collector took 55 ms a second | 40 |
| Frame buffers pooled by size | 60e5940 | 11% of the garbage, and 80 MB held with 13,333 clients; queuing 21 ms a second | 12 |
| A few goroutines kept, with their grown stacks | 60e5940 | reading and compiling 57 ms a second | 43 |
| All four, with 6,667 clients | | 0.90 cores, 5,100 wake-ups a second | 0.82, 2,400 |

Go's monitor thread sleeps 20 µs at a time after every pause in the work, and no Go profile shows it. [170](0170-a-flat-profile.md) had counted its wake-ups,
and taken them for given. The slack can only be set for all threads, and only without cgo. 2 ms saved a little more, but the pace sleeps too.

170 also said that only the runtime can ask for huge pages in time. Since Linux 6.1 one can ask afterwards. A node does so every 5 s, for
the parts of its heap that are nearly full, so that it does not take back what the runtime has given up.

## What did not help, and what I did not build

- *Longer ticks, and reading sockets only at a tick.* I switched settings every half second within one run. On a saturated day, ticks of 20 ms saved 7%; with the
  slack, 10 and 20 ms gave 741 and 733 ms a second, where four settings with 5 ms gave 721 to 818. Not worth the delay. These switches were never committed.
- *A faster `like`* (0f55b88), which looks for two characters a word at a time. It was under 2% of the node, and the gain is within the noise. It stays.
- *Sending a user its own related rows from a common view,* in place of a personal view. Personal inboxes are a fifth of the views' time, so this would save 4% at most.
- *Views on one goroutine and groups on another.* They share the counts of rows and the arena. Two loops split the same work with less to go wrong.

**Still weak.** Following 3,000 commits a second of wide rows with seven indexes costs 0.13 cores whatever the clients, and a client gets three
patches a second, too far apart to merge. So 6,667 clients will always look worse than 13,333. A further loop never ends, though it empties as its clients leave.
