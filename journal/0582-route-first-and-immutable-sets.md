# 582. Route first, repair on all cores, and derive the reference counts

**The problem.** At `18a7216` one goroutine owned a set of views and their clients, and took them all through each commit before it sent anything. So a client waited
for everybody's views: up to 2 s when a grant reached all users. To use a second core, the node moved half of its clients to a second such loop, which opened their views again
and shared nothing with the first. And each client had a table of reference counts with an entry for every row, so sharing a list of 10,000 rows still cost 10,000 entries.

**What we chose** (`9accaf3`). The three parts depend on each other.

- A commit is first only *routed*: an index of predicates tells which views it may concern. Every other view is current at once.
- Each view that was hit is repaired as a task, on any core, from a snapshot. Its result is a new immutable set of rows, which shares most of its memory with the last.
- A client is sent the latest version that all of *its own* views have reached. Its patch is the difference between the sets that it was last sent and the sets at that version.
  A row is deleted if none of its sets has it any more, so reference counts are derived and not stored.

The other side of both trade-offs, fixed shards and stored counts, is `18a7216`. We did not build it again inside the new engine, so the comparison is of two whole
engines, and cannot say what each part costs. [The measurements](0946-two-engines-on-eight-apps.md) have it. In short, the new engine serves four workloads that the old one did not, and **is slower and costs more on the two
that the old one was tuned on.**

**Where the cost went.** A patch now looks for each changed row in the client's other sets, which is 4% of a node on Quaydesk. A view keeps its set of rows beside its sorted
windows. On the slice, the live heap of 1.42 GB has 471 MB of rows, 203 MB of views, 155 MB of sets and 122 MB of windows. Tallyboard's clients share few rows, so they gain nothing for that.

**What failed on the way.**

- We first let views register coarse routes, to save their memory, and narrow them only after many vain hits. Quaydesk then had 2.5 million hits a second. It now has 27,000.
- Views that could not keep up each skipped to their own latest version, so a client with several of them never had a common one ([600](0600-views-that-skip-to-the-same-ticks.md)).
- Garbage collection stalled commits for a second. A node [runs on as few cores as it can](0172-fewer-cores.md), and a collection that the runtime began on one core stayed on one. The node now
  starts each collection itself, after it has taken all its cores (`9b021fa`). We first suspected the gathering of huge pages, but turning that off changed nothing.

The figures in these two sections come from profiles and counters of runs whose reports we did not keep.

**What is left.** A client whose views a large change misses should wait at most 100 ms. It waits 0.1 to 2 s, and we have not traced how much of that is Postgres's sending, applying the change to the copy, routing, or
the link. We have not measured whether eight cores do 3.4 times the work of two. Routing, and handing out tasks, are under one lock, which will set that limit.
