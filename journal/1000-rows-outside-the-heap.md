# 1000. Rows outside Go's heap

**The problem.** A Tallyboard client took 208 KB of a node, of which half was live and half was room for the collector. Rows, sets and frozen views were 60% of the live part.
A collection filled every core for two seconds in twenty. [980](0980-the-flat-engines-interface.md) settled on flat memory with counted holds. This entry says what was built, and where that is simpler than the plan.

## What was built

- `sys/slab` gives blocks by size class, in slabs of 64 KiB. A block's name is four bytes.
- `ivm/rows` keeps the newest version of each row once, with about 12 bytes beside its cells. Sets are pages of row numbers, at 9 bytes a member.
- A frozen view is one block, which names its rows by their places in its set.

## Where the plan changed

| the plan | what was built | why |
|---|---|---|
| A `Worker` and a `Local` with free lists, asked for again after each pause | A mutex for each size class, and no handle | Allocating and freeing a block takes 41 ns, or 139 ns on three cores that do nothing else. Hydration spends 1,000 ns on a row. |
| Reading a row or a set needs its `Table` | Block numbers are unique in the process | `set.Len()` and `row.Cells()` stayed methods, so the step that touched every package was a change of types. |
| `slab.Table` for records | A record's number is its block | It never moves either. |
| `Alloc` returns an error | Hydration is refused once seven eighths of the numbers are used | No caller has a half-made set to undo. |
| Operators hold and release each row that they store: a seventh rule | The view has a list of holds, and sheds those that it does not need | See below. |
| A view holds its newest set's rows, a delta holds the replaced ones, and `Keep` is called before a result is dropped, in order | Each page holds the rows that its next version lacks | See below. |
| Published deltas | None: a patch compares two sets | 980's own table has making and using a published delta at 1,087 ns a patch on Tallyboard, against 652 without one. |
| Over eight versions of a key move to a sorted block | Only the newest version can be found; older ones are counted | A view that lags makes its own copy of an old version, and no probe grows. |
| First in Go's heap, then in slabs | One step | A count that is too high fails the check at `Close`. One that is too low meets poison, or goes below zero. |

### A page holds what its next version lacks

If every page held all its rows, a repair that changes one row of 50 would touch 100 counts that lie all over memory. The plan avoided that with three kinds of holder, and with an order of
freeing that the registry had to keep. Instead the live versions of a page are a doubly linked list, and a page holds only the rows that its successor lacks.

Making a version then holds just the rows that entered. Freeing one releases the rows that neither neighbour has, and those that both have and it lacks. No case ever needs a new hold.
So versions can end in any order, a stuck client keeps one set and no chain, and all of it is 80 lines inside `rows`. A set of many pages treats its pages in the same way, so changing
one row of 50,000 touches no count of the other 1,023 pages. Everybody else needs only `Hold` and `Release`, which take constant time under the lock. A worker sweeps up to 2,048 rows after each batch.

### Operators count nothing

Rows are stored in windows, entries, evidence and groups, and copied between those in a dozen places. A hold for each would have made every new operator a source of leaks. So the view
notes a hold on each row that a run makes, or takes out of its result. When those that may be needless weigh over 8 bytes for each place in the view, it walks its operators and keeps only the holds
of rows that are in them and not in its set. That is a tracing collector for one view, paid for by the garbage: about ten lookups for each changed row. An abandoned run has nothing to undo, and a
panic in an operator leaks nothing. The contract keeps its six rules. A new kind of place must be added to one walk, and under `invariants` a row that the walk misses is poisoned.

## Measurements

All are from a **shared machine** whose load was 30 to 100 on 32 cores, one run each. Bytes are reliable. Times are processor times, and differences under a third mean little.

**The slabs by themselves,** against the engine as it was before this work, in the engine's benchmarks on one core:

| | before | after |
|---|--:|--:|
| hydrating a list of 100 rows, µs | 75 | 83 |
| garbage for each such open, with its patch, KB (prepared queries are part of this gain) | 18.8 | 12.2 |
| garbage for a repair and its patch, bytes | 1,030 | 430 |
| … in a list of 10,000 rows | 28,700 | 1,020 |
| a commit to a list of 100; of 10,000, µs | 9.4; 22.8 | 10.4; 23.5 |

So **interning first made hydration a tenth dearer.** A row's slot is a miss of both the cache and the page table, which took 215 ns of its 350. 980 had found that batches gain nothing, but its tables were warmer.
A list now fetches the slots of 16 rows ahead, and interning went from 1.3 to 0.8 times the cost of finding the rows. That is about 12 µs of those 83. Repairs did not get cheaper.

**A real node,** in KB a client with all its anonymous memory. The rows after the first also have other changes of the same hours, which are named.

| | Tallyboard 0.2, 10,000 clients | Longview 0.03, 2,000 | Quaydesk 0.1, 2,000 | Grantham 0.15, 1,200 |
|---|--:|--:|--:|--:|
| before | not run | 139 | 172 | 260 |
| slabs, with the collector still steered | 102 | | | |
| one rule for the collector ([1001](1001-the-collector.md)), with a floor of 64 MB | 89 | 103 | 148 | 205 |
| the changes below, a floor of 32 MB, smaller views and subscriptions, and no directory | 69 | 76 | 106 | 142 |
| … of which in the slabs of rows | 27 | 13 | 21 | 25 |

By our estimate, 70 MB of each node does not depend on its clients, which is 58 KB of each figure in the last column. Tallyboard's clients share more rows at scale 0.2 than on the slice, where 980's census gives about 40 KB in slabs.
**So we expect the slice at about 80 KB, which is over its bound of 70.** [1002](1002-cells-or-only-keys.md) says why thin rows were not built.
A collection of Tallyboard's heap takes 0.1 to 0.35 s, where it took two.

## What the profiles found afterwards

| what | how much | the change |
|---|---|---|
| Thawing allocated each list anew. | 16% of all garbage | A plan keeps the memory of its frozen views for the next. |
| The buffer for a row's key escaped to the heap, because the checksum was taken of the caller's cells. | 6% of all garbage | It is taken of the copy. |
| A view stayed thawed for 5 to 10 s after a repair, and was then frozen with cold caches. | 4.5 KB a client; now about 1 | The step freezes it again at once, unless it had another within 128 ticks. Freezing did not get cheaper in all, since it is now more frequent. |
| A frozen personal part had to be repaired whenever its parents changed. | would have been far more common | It skips such a change without a thaw. |
| Grantham's lists of 500 rows were just too large to freeze, and kept the room for their hydration's holds. | 32 KB a client | Views of up to 4,096 places freeze, and that room is the run's. |

Each large block was at first unmapped when it was freed. Tens of thousands of long rows could then have used up the kernel's 65,530 mappings, so those of up to 4 MiB now stay mapped, without their pages.

**Checks.** 30,000 seeds of the random cases and all 44 mutants passed before the slabs were merged, with poison on and a check at every hub's end that nothing is left. They found no wrong hold.
