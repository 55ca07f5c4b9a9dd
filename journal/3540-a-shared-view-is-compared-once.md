# 3540. A shared view is compared once

**The problem.** A patch took a node 8 µs to make and 3 in the queue, against a limit of 3 in all. Each group compared the old and new sets of its views for itself, although hundreds had just compared the same ones.

**The method.** The slice with TLS, 8,000 clients and 900 commits a second, on two cores of a busy, shared machine. Cores differ by a tenth from run to run there, so we compare shares of the node's samples, from `perf` at 2,500 a second for 28 s.
Each figure is from one run, with the changes above it. Two runs agree to about 0.1 of a percent on the parts that neither changed.

**What the time is.** On these virtual machines a read from a page that is not in the cache takes 290 ns. Eight such reads that are begun together take 450, and twelve lines from each of the eight pages take 580.
So a patch costs what it touches in *different pages, one after another*. Lines and instructions count for little.

| percent of the node's samples | comparing and encoding | looking in other sets | the queue, and all else under the lock |
|---|--:|--:|--:|
| before | 4.4 | 4.0 | 14.8 |
| 1. One comparison for all | 3.6 | 3.6 | 14.7 |
| 2. Lanes, and one loop over a group's views | 3.4 | 4.0 | 12.8 |
| 3. Sketches | 3.5 | 3.4 | 12.5 |

1. **One comparison for all** (`patch/difference.go`). A worker remembers the sorted changes that follow from a list of replaced sets, with each one's term in the digest, and which of their rows the first group's other sets have.
   Four patches in five find theirs. A hot row is no special case. The memory is a few lists that are emptied together, so it makes no garbage and needs no lock, and it retains no row: sets are named by a number that is not used again.
2. **Lanes** (`sched/agenda.go`). Patches and their alarms come in the order of their due times, by the hundred. In a heap, each one's leaving wrote to a dozen accounts in other pages. They now wait in a list, and only what comes out of order goes to the heap.
   The next four tasks are thus known, and are fetched ahead once each. The survey of lags, which is all that an idle client costs the engine, fetches ahead too.
3. **Sketches** (`patch/sketch.go`). Nine of a client's sets had to be searched for each patch, and one in 25 had a row that was looked for. A group now keeps a Bloom filter of one cache line for each set, side by side.
   It is made when the set is read anyway, and names that set, so nothing keeps it current. It takes about 2 KB a client, and does not grow with a shared list as the directory of [1012](1012-reference-counts-again.md) did.

A group is charged the same, and pauses at the same points, whatever was remembered. A price must not tell what other users have, and a simulation must repeat.

**Fewer workers.** One more worker was woken for each 0.3 ms of waiting tasks. While ticks are 25 ms apart, that is now for each 5 ms. We switched rules every 200 ms within one run, about 70 times each:
0.699 cores before and 0.667 after, each ± 0.009, and spinning at the lock fell from 0.4 to 0.2% of a core. Two stricter rules took 0.68, so the gain is nearer 3% than 5.
A socket's fields for a patch also come first now, and all sockets share one copy of the line's name. That took 0.5% of the samples.

**All of it.** Two nodes of 6,000 clients in one cluster shared five cores with Postgres and the load, one with these changes and one without. In three spans of 13 s, the first took 0.915, 0.941 and 0.934 of the other's time.
On Quaydesk, where patches are a small part, it took 0.969, 0.986 and 0.994. `BenchmarkDelivery`'s hot row went from 1.7 µs a patch under the lock and 0.7 outside it, to 1.2 and 0.4.

**What is left.** Go's monitor thread wakes 850 times a second, and takes 2 to 5% of a node. No Go profile shows it. It can be slowed only with the timer slack of every thread, which would delay the link's pacing, and the freeing of a core that is stuck in a system call.

**Wrong guesses.**

- We expected half of the comparing to go. Most of it is for first loads and closed queries, which have four fifths of the compared rows in under 1% of the patches, and share nothing.
- We first put repairs in the lanes too. Two tests of fairness then failed, because the heap had served equal due times last in, first out, and their bystander is the last to connect. Repairs stay in the heap.
  So those tests show less than their names say: `TestAChangeThatMissesAClientsViewsDoesNotStallIt`, for a bulk update, and `TestAClientThatALargeChangeBarelyReachesDoesNotWaitForThoseThatItOverwhelms`.
- Fetching all of each row ahead, and not its first two lines, gained nothing. Nor did fetching a group's sketches while it waits.
- On Roarstand, which is one long burst, workers spin for 2% of a core. Waking none for patches left that as it was, and so did waking none beside a slice that may be long. Both together saved about 2% of the cores.
  But then one slice that does not pause would hold up every patch, so we kept neither.
