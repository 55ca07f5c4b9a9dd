# 3501. One fence for each tick

## The problem

Busy nodes tick 25 ms apart, and ask the tailer for batches no closer than that ([2740](2740-what-sets-the-length-of-a-tick.md)). The tailer still made [a fence](3500-moves-in-turn-waits-at-once.md) every 4 ms, and held their commits until the batch was due.
Five fences in six were of no use. And a commit waited twice: for the next fence, and then for the next batch.

## The change

Commits now gather before their fence. The tailer spaces its fences as the nodes ask, and sends a batch as soon as one ends. It keeps half of the gap between batches, for fences that end together. A commit in a quiet time still goes at once.

These are the real programs at 300 commits a second, with the node's ticks fixed at 25 ms. Each figure is one run of 10 s, and the two builds took turns on a shared machine. The flush was a sleep.

| | flush | commit to tick, mean, ms | to client, p99 | Postgres, cores | tailer and log, cores |
|---|--:|--:|--:|--:|--:|
| before | 1 ms | 20.2; 22.5 | 47; 47 | 0.75; 0.66 | 0.22; 0.18 |
| now | 1 ms | 19.6; 19.6 | 42; 42 | 0.57; 0.59 | 0.14; 0.15 |
| before | 30 ms | 126.9; 125.4 | 162; 170 | 0.30; 0.31 | 0.12; 0.13 |
| now | 30 ms | 124.8; 126.4 | 173; 173 | 0.28; 0.29 | 0.11; 0.12 |

So on a quick disk it saves Postgres about a tenth of a core, and a commit 2 ms. On a slow one the wait is the same, with fewer fences: by count, a wait of 90 ms takes four connections in place of eight.
With a node that ticked every 10 ms, three pairs of runs showed no difference. These builds had cgo, which makes each waking dearer, so the last column is too high for both.

**The cost.** The end of a large commit did not wait for a batch to be due, and now waits for its fence like any other. That is half a tick on average. One fence still covers all that has come, so the rate is not limited.

## The stream wakes the tailer less often

Postgres sends three messages for the smallest commit, and a tailer spent most of its time waking for them. So while nodes ask for a gap, the reader now lets messages gather for an eighth of what that exceeds 5 ms: 2.5 ms at a tick of 25.

**The pause alone gained nothing,** even at 10 ms. Go's poller wakes a thread for each packet of any socket that it knows, whether or not somebody reads. The second tailer's pause had the same fault.
The socket's `SO_RCVLOWAT` is now raised during the pause. At 1,500 commits a second, in four turns of 2 s each within one run:

| pause | the tailer's cores | its context switches a second |
|---|--:|--:|
| none | 0.107 to 0.154; mean 0.130 | 2,600 to 3,300 |
| 2.5 ms, as chosen | 0.076 to 0.104; mean 0.090 | 1,600 to 1,800 |
| 5 ms | 0.068 to 0.109; mean 0.096 | 1,400 to 1,500 |

A commit may miss a fence by that pause, which by count adds under 2 ms on average. An idle node asks for no gap over 5 ms, and so gets no pause.

## What is left on the way to a tick

This is a profile of one of 24 nodes at full size, which used 0.83 of a core at 2,200 commits a second.

| | share of the node | for each commit |
|---|--:|--:|
| receiving and decoding batches | under 0.5% | under 2 µs |
| finding the old rows | 0.8% | 3 µs |
| changing the indexes, mostly cache misses that already overlap | 4.6% | 17 µs |
| flushes and merges | 2% | 7 µs |
| matching and publishing to views | 3.6% | 14 µs |

That is 0.095 of a core, against a limit of 0.03. No one step has over 1% of a node to give, so we changed none.
The same path made about 7% of the node's garbage, most of it the rows and changes that views keep. The profile showed 3.5% more, in two closures that are made once a tick. We take that for an error of sampling: it claims 14,000 ticks a second, and there were nine.

Those nine ticks a second came from fences that took 100 ms each. Each was then large enough to be spread over all cores, like a bulk job's. Fences that overlap should end that too, which we have not measured.
