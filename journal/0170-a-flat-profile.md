# A flat profile

**Problem.** The slice was within its bounds, but a node took 1.1 to 1.5 cores where the aim is 0.89, and 2.0 GB where the
aim is 0.67. All figures here are single runs on a machine that was busy with other tests, where the same build costs 1.12
cores in one minute and 1.26 in the next. So I went by each function's share, and by counts.

| of the node, at 93f8659 | |
|---|---|
| writing to sockets | 21% |
| opening views | 14% |
| making patches, ending grace periods | 12% |
| the collector and the allocator | 11% |
| ticks | 10% |
| reading and compiling queries | 8% |
| applying commits to the copy | 8% |
| joining and dropping views | 7% |
| the scheduler, records | 9% |

Nothing is large, and nearly all of it is waiting for memory: the hottest function of ours is the prefetch.

**Designs that I worked through and did not build.**

- *Views that hold no rows,* and read them again when a change hits. It would reach the aim for memory. But 7,000 updates
  a second, at 30 to 150 µs for a list, is about half a core.
- *Rows that point into the copy's files.* It saves 500 MB and the copying. But the loop would then wait for the disk
  whenever the copy is larger than memory, and every merge would have to find and move those pointers.
- *Compiling a query once for all values.* What the rules leave of a query depends on which of its values are equal, in many
  places. A mistake would show one user another's rows, and I put the gain at 3%. It was built all the same (2ecd644), with a
  test that compares every such form with a full compilation.

**What was kept.**

| | commit | before | after |
|---|---|---|---|
| A row's header of 20 bytes, not 32; entries and routes of 16; a replica's counts in buckets of one cache line | b4e0565 | arena 1,000 MB | 815 MB |
| Fetch what a tick needs for 32 hits at once, stage by stage; look at the top of a list before searching it | 4bd4690 | ticks 3.6 s in 30 | 2.7 s |
| A gap that follows the patches a second, from 10 to 40 ms ([171](0171-a-gap-that-follows-the-load.md)) | 4bd4690 | 19,300 patches a second | 18,100 |
| At least 48 MB between collections | 3ed6bcd | the tailer stopped 5 times a second | |
| Far-off alarms in a heap of their own | 82e951d | 2.8% of the node | |
| Another goroutine takes the fault for the arena's next page, which costs 1.5 to 4.4 ms on these VMs | f7e01d8 | the loop took 6.5 and 6.2 s to join 13,333 clients' views | 6.0 and 4.7 s |

Fetching in stages for each hit, as before, had looked right. But a prefetch holds the processor until its page is looked
up ([241](0241-prefetches-that-did-not-overlap.md)), so four of them with work between cost four waits, and thirty in a row little more.

I first passed over a faster JSON decoder, as 1% of the slice. But on a spare machine that takes 40,000 clients, hellos were
6%, and their key lists are what the standard decoder is slowest at. The one that Go 1.27 adopts reads such a hello in 48 µs, not 108.

**What did not help.**

- *Fewer wake-ups.* The node slept and woke 6,000 times a second, and `perf` put 12% of it there. To see through the noise I
  switched settings every 5 s within one run. Reading sockets only every 10 ms, ticks of 14 ms, and a loop that wakes only for
  ticks each cut at most a quarter of the wake-ups. The medians were 990 to 1,144 ms of CPU a second, against 1,092 and 1,117,
  and single phases of one setting ran from 800 to 1,330. A third of the wake-ups are the runtime's own monitor. None was kept,
  since each adds delay for certain. I was wrong to stop there: see [172](0172-fewer-cores.md).
- *The same fetching for groups that are due a patch.* No change: what missed there was something else, the alarms.
- *Building with a profile.* Opening views without sockets was 8% faster in two pairs of runs. The whole node showed nothing (0.77
  cores against 0.72), and a fresh build took two more minutes of processor time.
- *Huge pages for Go's heap.* A collection took 195 ms instead of 265, which is 2% of the node. Only the runtime can ask for them
  in time, so that is left to the machine's setting.
