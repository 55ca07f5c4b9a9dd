# 1000. Rows outside Go's heap

**The problem.** A Tallyboard client took 208 KB of a node, of which half was live and half was room for the collector. Rows, sets and frozen views were 60% of the live part.
A collection filled every core for two seconds in twenty. [980](980-the-flat-engines-interface.md) settled on flat memory with counted holds. This entry says what was built, and where that is simpler than the plan.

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
| Published deltas | `Delta.Between`, into a buffer that a round reuses | 980's own table has making and using a published delta at 1,087 ns a patch on Tallyboard, against 652. |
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

