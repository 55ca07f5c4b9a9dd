# Measuring alone

**Problem.** [The first figures](0105-baseline.md) came from two or three runs side by side. Postgres and the lab were short of cores
and shared a disk, so nobody could tell the node's waits from theirs. And the crash had never given a result: five slices do not fit one machine.

**What changed.** One run at a time on an idle 32-core VM. To save minutes, a run's check overlaps the next one's first copy, and should end
before that one's measured seconds; one ran 3 s into them. The crash has two nodes, and the one that dies has a fifth of the clients (`--first-share`, ea63820). So the other
holds the slice and takes 3,333, as at the target. [The performance page](0945-runs-of-the-first-engine.md) has every run.

**What it showed.**

- *The lab's own delay fell* from up to 490 ms to 5 or less.
- *Postgres's flush is in our number.* In the slice at ea63820 each second's p99 followed that of the direct writes: mostly 75 to 115 ms when those
  took about 70, and 42 to 47 in three seconds when they took under 20. The slow runs were the first on a fresh VM, and one crash. We had
  blamed the neighbours for that, and it happens without them. We have not found what the disk is doing then.
- *A busy machine had hidden a bug.* Quaydesk fell 36 s behind with half its cores idle, and this time no lag of the lab's could be blamed. The
  node never started a second loop, since a long round counted as one review's worth of work (6c2be8f).
- *We had been unfair to Zero.* Beside other runs it had held 50 clients, and missed with 75 (2,090 ms). Alone it holds 75 at 146 ms, and misses with 120.
  So "at least 170 times its clients" rested in part on a bad measurement; over 140 is what we can show.
- *[Fewer cores](0172-fewer-cores.md) hold up.* The slice took 1.16 cores at 0b2d6c1, and 0.84 to 0.90 at bf14727, with a p99 of 95 before and 93 to 103 after.
  Other commits lie between those two.
- *The gap buys less than we thought.* [144](0144-ticks-and-gaps.md) and [171](0171-a-gap-that-follows-the-load.md) have 100 ms saving a fifth of the cores.

  | the slice at 0b2d6c1, one run each | commit p50 | p99 | without the hot row | open | cores |
  |---|---|---|---|---|---|
  | 10 ms | 10 | 89 | 34 | 24 | 1.13 |
  | following the load (about 36) | 19 | 95 | 56 | 42 | 1.16 |
  | 100 ms | 43 | 117 | 115 | 101 | 1.11 |

  The cores differ by no more than runs of one setting do. If that holds in three runs each, and over a real network, where frames cost
  more, the gap should simply be 10 ms. It has not been changed on one run's word.

**Mistakes.** A limit of 150 s cut off the benchmark against the database's size. I planned only 50 and 75 clients for Zero, trusting the old runs, and had to come back.
And the lab called the run that fell 36 s behind "passed": misses and bounds are reported, but only a broken promise or a short generator fails a run.
