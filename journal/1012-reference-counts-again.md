# 1012. Reference counts, again

**The problem.** When a row leaves one of a client's views, the node must know whether another still has it. Each group had a *directory* of fingerprints for that ([687](0687-reference-counts-stored-or-derived.md)), of 4.6 KB.
[980](0980-the-flat-engines-interface.md) planned exact counts by key in its place, and deltas that a repair publishes for all subscribers. Since then a set has become one flat page of sorted keys, so a third way is to search the group's own sets and store nothing.

We built all three. `BenchmarkDiff` in `engine/group` has 8,000 clients with 40 sets and 900 rows each, far more than the caches hold. A third of the sets have the table that changes.
These are the ranges of two to six runs on a **busy, shared machine**.

| | a row changes, µs | a row comes and one goes | 50 rows come or go | KB a client |
|---|--:|--:|--:|--:|
| the directory | 0.3 to 0.4 | 0.8 to 1.3 | 8.9 to 9.6 | 4.6 |
| exact counts (`f837a7f0`) | 0.3 to 0.7 | 0.5 to 1.3 | 5.9 to 7.8 | 5.0 |
| search the sets | 0.3 to 0.6 | 1.8 to 3.1 | 8.5 to 11.9 | 0 |
| … prefetching only the place of each key | | 2.7 to 2.9 | 9.6 to 11.5 | 0 |
| **search, with a filter of the changed keys, and a tight loop over equal rows** | 0.2 | 2.6 to 2.9 | 7.2 to 8.0 | 0 |

From these we guessed that searching would cost the slice 20 ms a second more than counts. **It costs about 40.** In the profiles of a node with 10,000 clients, the directory's lookups took 29 ms a second, and the search 70.
Keeping each set's mask of tables in the group, so that other sets are not read, made that 65 in a run that was 8% slower. The benchmark could not tell the two apart.

**We chose to search.** It takes 4% more of a node's time, and saves 7% of its memory and 130 lines. That node had 66 KB a client with it, against a bound of 70, while the bound on cores is out of reach either way.
Later savings brought it to 51 KB, so the counts may now be the better way. They would need a bound on their rows, and a place in the slabs. The search grows with a client's sets that have the changed table, and its user is charged for that.

**Published deltas were not built,** and their buffer is deleted. The first column is all that one could save for a small change: 0.2 µs, beside the 13 µs of the frame. Groups that share a view follow each other in the queue, so its two sets are in the cache.
