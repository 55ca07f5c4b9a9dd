# 980. The flat engine's interface

Replaced by [1000](1000-rows-outside-the-heap.md).

**The problem.** A node serves 10,100 Tallyboard clients a core, in 208 KB each. The bounds are twice the clients, and 70 KB. The profile is flat, so many parts of
the engine must change at once, and they need one interface first. This entry settles it. None of it was built yet; [1000](1000-rows-outside-the-heap.md) says how sections 1 to 3 became simpler.

**What the trials changed in the plan.**

- Flat memory gives about **73 KB**. Reaching 64 also takes dropping the cells of rows that only one idle view has.
- The engine's redesign gives about **1.5 times** the clients. A third of a node's time is outside the engine.
- Comparing sets takes about 1 µs of a delivery's 7. So serving many groups in one task comes first, and needs no flat memory.
- A group stores counts only for its small views.

The spikes are in `lab/spike`, in commit `55defa16`. They ran on three cores of a **shared machine**, whose load was 30 to 50
on 32 cores. Times are processor times. Compare them only within one table. `~` marks an estimate.

## What a client has today

We patched a node to write out every row, view and group, and then ten seconds of repairs. The spikes replay that *census*. The *slice* is Tallyboard at scale 1 with 13,333 clients.

| for each client | slice | Longview (scale 0.03, 2,000 clients) | Grantham (0.15, 1,200) |
|---|--:|--:|--:|
| subscriptions; the views that they use, with repeats | 22.1; 41.2 | 11.4; 23.2 | 6.5; 17.4 |
| views on the node; those with one subscriber | 21.7; 17.5 | 12.2; 8.2 | 11.4; 6.5 |
| members of those views' sets | 599 | 154 | 607 |
| entries; windows; routes | 580; 263; 283 | 158; 107; 116 | 661; 535; 67 |
| copies of rows; distinct rows | 578; 444 | 91; 65 | 209; 116 |
| distinct rows that just one view has | 347 | 36 | 66 |
| cells of the distinct rows, KB | 20.1 | 4.8 | 8.6 |
| rows in all of a group's views; in those of up to 512 rows | 935; 935 | 4,718; 400 | 623; 623 |

Longview's clients share long lists. Grantham, a workload that is not in this repository, is an auction house's back office. Its rule gives each user a private view of nearly the same 500 rows.

The census holds the engine's lock while it runs, so the waits of these runs say nothing. The slice's run (at 600 commits a second) **failed the lab's check**, with 52,548 misses and
149 violations of promise 12, on grace periods. We take the census's stall for the cause, but did not repeat the run without it. We used only its counts. Tallyboard's replays use five
copies of a census at scale 0.2, whose counts are within 7% of those above. That run and the other two had no violation.

## 1. Blocks: `internal/sys/slab`

This package has all of the engine's `unsafe`.

```go
type Block uint32 // a slab's number (18 bits), and an offset in units of 4 bytes (14); 0 is none

func New() *Heap                         // one for each run of the engine
func (h *Heap) Close()                   // unmaps all, also after a panic
func (h *Heap) Local() *Local            // one worker's free lists; the lock's holder has one too
func (l *Local) Alloc(size int) (Block, error)
func (l *Local) Free(b Block)
func Slice[T any](h *Heap, b Block) []T  // under invariants, panics if T has a pointer or b is free
type Table[T any] struct{ ... }          // records of one size by number, which never move: Add, At, Remove
```

A slab is 64 KiB of one size class. Classes go by 4 bytes up to 256, and then by eighths of a doubling up to 8 KiB. A larger block takes whole pages, under one slab number. An empty slab
can take any class, or goes back to the kernel. Slabs are mapped 64 MiB at a time, since one large reservation failed under `ulimit -v` ([553](0553-what-a-socket-costs.md)).
Small blocks can thus total 16 GiB, or about 280,000 clients, and `budget.node_mib` gets that ceiling. A full heap refuses the query as `overloaded`.

A task may go on on another worker after a pause, so it asks `sched.Run` for its `Local` after each one. Under `invariants`, a freed block is poisoned and never used again, and a
heap must be empty at an orderly `Close`. The operators keep no slice of a block beyond their run.

## 2. Row numbers: `internal/ivm/rows`

A row has two numbers. Groups count by key, so a row that only changes needs no lookup.

```go
type Ref uint32                  // one version of one row: its block
type Key uint32                  // the same for all live versions of one table id and key, and for nothing else
type Row struct{ Key Key; Ref Ref }

func (w *Worker) Intern(t *row.Table, cells row.Row, version uint64) (Row, error) // with one hold
func (w *Worker) Tuple(key []byte, cells row.Row) (Row, error)                    // an export or a mention
func (w *Worker) Hold(r Row)
func (w *Worker) Release(rows ...Row)    // fetches ahead; the last hold frees the row
func (w *Worker) Cells(r Row) row.Row    // valid while the caller has a hold, until its task ends
func (w *Worker) AppendPut(to protocol.Items, r Row) protocol.Items
func (w *Worker) AppendDelete(to protocol.Items, r Row) protocol.Items
func (t *Table) Version(r Row) uint64
func (t *Table) Find(table uint32, key []byte) (Key, bool)
```

```
row    holds (30 bits), keyApart, thin | varint version | varint table, varint length, cells | if keyApart: varint length, key
slot   Key, Ref        1,024 open-addressing tables, each with a mutex, each growing by itself, at a load near 0.8
```

- **The middle part is the patch's item**, so a put is one copy. The row's term of the digest is computed for each delta, and is not stored.
- **A `Key` is a hash that was made unique.** It has 28 bits of the node's secret hash, and 4 that tell live keys with those bits apart. So keys are evenly spread, need no allocator, and
  do not tell when a row was first opened. A 17th key in one class fails its run as `overloaded`. Tests move the boundary, so that collisions are common.
- **The worker interns a row when an operator keeps it,** in today's `run.copyOf`. Rows that are only judged are never interned. The follower and the store know no numbers.
- **A row from the copy finds its number by content:** hash the table's id and the key, and then compare the table, version and cells. Addresses would not survive a merge. A version would not be enough,
  since the ticks of one large transaction can share one. Over eight versions of one key move to a sorted block, so that lagging clients cannot lengthen a probe.
- **A column family's piece** is a row of `Table.Sent()`, whose key ends in its families. A hidden cell is never in it.
- **An aggregate's row** is interned like any other, under `row.Aggregates`. Totals stay in Go's heap until a profile says otherwise.
- **Another layout** gives other cells, and so another `Ref`. Layouts need no number, but a migration can move the key or give an id to another table. So `keyApart` is set unless the key is the leading
  cells, whose count is in the low 3 bits of the version's varint. A patch that empties tables compares whole unions, as `Maker.Migrate` does now.

| ns for each row, on three cores | opening | closing | MB | one collection |
|---|--:|--:|--:|--:|
| today's cache, blocks and sets, with their garbage | 350–540 | | 684 | 334 ms |
| interned, one by one | 250–261 | 193–198 | 554 | 7 ms |
| interned, fetching ahead | 243–281 | 117–146 | 554 | 7 ms |

We expected `Intern` to need batches. They gained nothing, so the operators can keep rows one at a time. The spike has a header of 16 bytes, and its tables never grow.

**Lost: a private copy in each view,** with no table and no holds. On the slice it is nearly as small (34.1 KB against 30.1), since few rows are shared. On Grantham it takes 93 KB against 11.
**Lost: marking and sweeping rows ourselves.** A pass took only 85 ms. But it needs a barrier, the roots of paused tasks, and room for garbage: a second collector to steer.

## 3. Sets, deltas, and when a block is freed

```go
type Set slab.Block    // immutable, with a count of holds; 0 is empty
type Delta slab.Block  // likewise
type Member struct{ Row; Count int32 }
type Term struct{ Key Key; Old, New Ref; OldSum, NewSum uint32; End uint32 } // End: of its item

func (w *Worker) Apply(s Set, changes []Member) (Set, Delta, error)
func (w *Worker) Between(from, to Set) (Delta, error) // skips the pages that both share
func (w *Worker) Keep(s Set)                          // has its pages hold their rows
func (t *Table) Has(s Set, k Key) (Ref, bool)
func (t *Table) Size(s Set) (rows, bytes int)
func (t *Table) All(s Set) iter.Seq[Member]
func (t *Table) Terms(d Delta) (changed, entered, left []Term)
```

```
page   holds u32 | rows u32 | bytes u64 | tables u64 | flags, spare 8 | Row × n, by Key | count u8 × n (u32 if one is over 255)
set    one page of up to 192 rows, or that header and 2^k pages by the top bits of Key
delta  holds | changed, entered, left, silent u32 | the changed rows' sum for the digest u32 | Term × n | items, in the terms' order
```

The items are the encoded puts, and then the deletes. A row over 512 bytes has no item, and is copied from its block. A *silent* term has a new version with the same cells, and is never sent:
that would tell of a change in a hidden column. Of the slice's sets, 99% have at most 153 rows, and so are one page.

Copying a page must not touch a count in each of its rows. So **a page does not hold its rows; its view does.**

| what | is held by | and is freed |
|---|---|---|
| a row | each place in an operator; a view, once for each row of its newest set; a delta, for its `Old` rows; a kept page | by the last `Release`, under its table's mutex |
| a page | each set that has it | with the last of those; a kept page then releases its rows |
| a set | its result; each group's slot that was sent it; a personal part, for its feeds; a running step | by the last of those |
| a published delta | the result that it leads *from*; a running step | by the last of those |
| a result | its view | oldest first, when `Registry.forget` would drop it today, or when the view ends |
| a frozen body | its view | when a step has thawed it, or the view ends |
| a view's record | its subscribers, and its step | after both; a list that outlasts the lock has the number and a generation |

A replaced row's hold passes from the view to the delta. Before a result is dropped, **`Keep` is called on its set if anybody else still holds that.** So a stuck client holds one set, and never a chain
of deltas. `Keep` visits each page once in its life. A delta from `Between` holds no rows, and lasts only while its caller holds both sets.
Under the lock, a dropped result is only put on a list. Workers empty each view's list in order, and the view's payer is charged. Its memory counts until then.

**The operator contract** keeps its six rules, and gains a seventh: *an operator stores a row only through the list's mutators, which hold and release it, and which never pause.*
An abandoned run then still has nothing to undo: its view's state is walked and released. The run has a hold of its own on each row that it interned or took out, until it ends.
After a panic that is a bug, the view's holds are leaked and counted, and enough leaks restart the engine.

A frozen body is today's varints in a block, with the view's arguments. It names a row by its place in the set, or in a short list of unsent rows. Thawed lists are Go slices without pointers.
`ivm.Result` has `rows.Set` in the place of `*rows.Set`. `ivm.Output` gains `Delta rows.Delta`, and `ivm.Input` gains `Rows *rows.Worker`.

## 4. Groups and rounds: `internal/engine/group` and `hub`

```go
type Slot struct{ View registry.ID; Sent rows.Set; Query, Place, Rows, Bytes uint32 } // Place: among the view's subscribers
type Move struct{ Slot uint32; To rows.Set; Delta rows.Delta }                        // Delta is 0 unless it leads from Sent
type Replica struct{ Slots, Counts slab.Block; Digest uint32 }

func (r *Registry) Take(v ID, sent rows.Set, tick int64) (rows.Set, rows.Delta) // under the lock; holds both
func (m *Maker) Advance(p *protocol.Patch, r *Replica, moves []Move) (moved int)

type Batched interface{ Job; Join(round Step) bool } // in sched: add my work to a step that has yet to run
func (r *Run) SpendFor(member int, cost time.Duration)
```

**The counts** are an open-addressing table of `Key`s, in which a key stands once for each small set that has it: 4 bytes an entry, at a load near 0.75, and exact. A set of over 512 rows is not counted,
nor is any beyond 4,096 rows in all. Those are searched with `Has`. Counting every row would take 25 KB of a Longview client in the place of 2, which is why [687](0687-reference-counts-stored-or-derived.md) rejected it.

`Advance` merges the terms of its deltas by key. A row with both sides is put if its cells differ. One that only entered is put unless the replica had it. One that only left is deleted unless the replica still has it.
With one delta and only changed rows, the patch is a copy of the items and one addition.

**A group that lags** gets `Between(Sent, To)`, which costs the pages that differ, however many ticks have passed. A round remembers each such delta for its other groups.

| ns for each patch, in two runs | Tallyboard | Longview | Grantham |
|---|--:|--:|--:|
| today's `Maker.Diff` | 888; 1,033 | 854; 1,455 | 802; 1,010 |
| **counts, and a published delta** | **575; 653** | **290; 462** | **295; 327** |
| … and making each delta, from two whole sets | 512; 601 | 1,108; 1,896 | 972; 1,060 |
| counts, and `Between` in each round | 652; 748 | 355; 604 | 1,182; 1,282 |
| no counts: search every set that has the table | 1,307; 1,490 | 356; 525 | 323; 369 |
| *patches for each delta* | *4.6* | *20* | *0.9* |

All four ways gave the same digest after every patch. The spike's sets have no pages, and its deltas no items. Grantham's views are private, so only shared candidates can help there.
**We guessed that deltas would save most of a delivery's 7 µs. They save under one.** The replay's caches are warmer than a node's, but the rest should be the audit, the choice of tick, the task and the frame.

**A round** is one step for up to 256 groups, or one slice of work. Each group keeps its task and its place in the queue. When a group's turn comes, the groups that follow it in the queue join its round.
So the order of users is exactly today's, a user in debt is in no early round, and each pays for its own rows and frame. They share the coroutine, the lock, the deltas, and one push to the outbox.
A first patch, a resume, a migration or a patch of over 256 terms runs alone, and can pause. *Lost, on paper:* one task for a view's subscribers, which has nobody to bill and sends a group one patch for each view.

**Budgets** count what they count today: the sizes of the sets that a user is sent. Under the lock, joining adds each move's growth to the user's bytes. Only a group that comes near a limit gets an audit, as a step of its own.
**No price, size or refusal may depend on whether a row was interned already,** or on the value of a `Ref`. Nothing is ordered by `Ref`. That hides other users' rows, and keeps the simulation exact: it has one `Local`, and a seeded hash.

## 5. Prepared plans: `internal/query`

[592](0592-compiling-once-for-all-users.md) built these and removed them, since each new kind of test had to say whether it looks at a value, and a mistake gives one user another's rule.
In the spike, an open took 5.7 to 7.5 µs and 2.8 KB of garbage, and filling in values took 0.6 to 0.7 µs, without guards. With values that are often equal, and gates that find 0 to 3 values, Tallyboard's 20 queries had 26 patterns of shapes,
and **filling in was wrong for 3,690 of 50,000 opens.** So a plan needs guards, and the compiler must be unable to forget one.

```go
type PlanID uint32                                // one shape; counted by its views and its Prepareds
type Key struct{ Plan PlanID; Args row.Row }      // the registry adds the number of a base view

// In a package of its own, so that the compiler cannot read a value in any other way.
type Value struct{ cell row.Cell; source uint16 } // a literal, param, claim, fact or derived value; a list is one value
func (t *Trace) Compare(a, b Value) int           // each of these notes its answer as a guard
func (t *Trace) Ask(f func(row.Cell) int, v Value) int // is it NULL; none, one or many; does it pass this test
func (t *Trace) Derive(f func(row.Cell) row.Cell, v Value) Value

func (c *Compiler) Prepare(text []byte) (*Prepared, error)
func (p *Prepared) Gates(b *Binding, params row.Row, claims Values) ([]Key, error)
func (p *Prepared) Parts(b *Binding, facts []Fact) (own, common []Key, user []byte)
```

A `Prepared` is a tree of guards, whose leaves have plans and the sources of their arguments. An open that finds no leaf runs the one compiler, and adds its trace, up to 64 leaves. Values are parsed, and the declaration is checked,
at every open. The price is the same with or without a leaf. A `Prepared` ends with its schema's compiler, while a `PlanID` outlasts any migration that leaves its tables alone. Records keep the shape's hash, since a number means nothing
to another node. Under `invariants`, every open is also compiled afresh and compared. Names in the hello are a later, separate change of the protocol.

## 6. What stays under the lock

| under the lock | on the workers |
|---|---|
| the queue, the accounts and the pacer | a tick's route keys, their lookups, and the tests that need only the row |
| finding a view; its subscribers and state | adding routes, and rechecking the ticks that a view missed |
| publishing a tick with its hits; publishing a result | the filter that reads a view's lists, first in that view's step |
| choosing a group's tick, and `Take` | audits, patches, records, freezing, `Keep` and freeing |

Nothing under the lock may read a row, or loop over one view's rows. Telling over 512 subscribers goes in pieces.

```go
func (x *Index) Match(b *Batch, from, to int, hits []Hit) []Hit // any worker; buckets are blocks, under 256 mutexes
func (r *Registry) Stage(t store.Tick) *Staged                  // under the lock; nobody can be shown it yet
func (r *Registry) Publish(s *Staged, hits []Hit)               // under the lock, in the order of ticks
```

**The race to get right** is a view that adds routes while a tick is being matched. The view first adds its routes, and then rechecks every staged tick whose keys are made. A tick makes its keys before it looks any up.
So one of the two finds the hit. A view that replaces its routes keeps the old ones until then, and the recheck covers keys that were not split by children. The simulation must interleave these steps.
Routing is still charged to `Account.Routing`. Tiny repairs join rounds too, since they are what keeps eight cores from helping ([689](0689-eight-cores-against-two.md)).

A view is a record of 96 bytes in a `slab.Table`, and a subscription one of 64. A view has a Go object, with its task and hits, only while it is thawed or has work. Groups and users stay Go objects.

## 7. The pacer: `internal/engine/pace`

```go
type Load struct{ Cores, Link float64; Late time.Duration } // Cores comes from the queue's prices, not from a clock
func (p *Pacer) Observe(now time.Duration, l Load)
func (p *Pacer) NextTick(now time.Duration, insideCommit bool) time.Duration
func (p *Pacer) Due(now, arrived, lastSent time.Duration, why Reason) time.Duration // Answer, Change or Burst
```

It replaces `leastTick`, `tickWait`, `Gap`, `gatherTime`, the busy hold, the gateway's `Hold`, and `bursts`. The gateway's congestion control stays, and reports `Link`.
There is one budget of 40 ms, **counted from when the change reached the node**, so delays cannot add up. The share of it that is used grows from none, when the scarcer of cores and link is 30% busy, to all at 70%.
Ticks take at most a quarter of it, and never wait inside a commit. Answers, bursts and the first change after a quiet time are not held. Due times are rounded down to a beat of 5 ms, which fills the rounds.
A link that is really full still merges changes, by `Socket.Busy`. These numbers are untried. The target's machines need a trial of their own, since their link now causes a hold of 80 ms.

## Bytes for each client of the slice

| | from the counts above | KB |
|---|---|--:|
| rows | 444 × (45 of cells + 13 + 10 of slot) | 30.1 |
| sets | 599 × 9, and headers | 6.2 |
| frozen bodies, with arguments | today's are 4.5 | 5.3 |
| counts | 935 × 4 / 0.75 | 5.0 |
| routes | 283 × 12, and 24 a view | 3.9 |
| views; subscriptions and slots | 21.7 × 108; 22.1 × 64 + 41.2 × 24 | 4.7 |
| free room in slabs | ~5% | ~2.8 |
| Go's heap: session and TLS ~7.5, group and user 1.6 | with 35% for garbage | ~12.3 |
| ticks, deltas, thawed views, stacks | ~40 MB a node | ~3.0 |
| **with all cells** | | **~73** |
| **with thin rows**, which make the first line 21.2 | | **~64** |

Today's collector allows 64 to 256 MB of garbage however small the heap, which is up to 19 KB a client. That floor must go with the code that steers it.

### Cells, or only keys

| a list of 50, on the real copy with 10 million rows, all in memory | cells | keys |
|---|--:|--:|
| placing one changed row, µs | 0.7–0.9 | 3.2–4.2 |
| sending all 50, µs | 1.1–1.6 | 26–31 |

Keys everywhere would save 16 KB, but each new subscriber of a shared view would pay twentyfold. So **views hold cells, but a row is made *thin* when its only holder is a frozen view with one subscriber, who has been sent it.**
A thin row has its key, version and sum, and room for a `Ref`. It is a new block under the same `Key`, and takes the old one's place by a silent term. `Cells` reads it from the copy.
Before a tick is published, each thin row that it replaces is given its old cells, from the change; a truncation or migration does so for its whole table. So *a thin row's cells are in the latest snapshot, or attached to it*,
and equality never rests on a hash, which was the objection of [587](0587-frozen-views.md). This is the least tried part. We did not try a cold copy, where it should be off.

## Processor time

The bound is 665 ms a second. Today's column is an earlier profile of `ee4c080f`, with 13,333 clients and 1,800 commits a second. The other is estimated.

| ms a second | today | after | why |
|---|--:|--:|---|
| patches, with audits | 172 | ~40 | 24,700 × (0.6 measured + ~1) µs |
| hydration | 157 | ~130 | keeping a row is hardly cheaper; routes and bodies stop allocating |
| garbage collection | 129 | ~15 | a tenth of the heap |
| decode, compile, subscribe | 120 | ~40 | compiling falls tenfold; the rest needs names and flat subscriptions |
| queue, lock, Go's scheduler | 115 | ~40 | rounds |
| repairs; routing; records | 163 | ~118 | |
| thin rows | | ~25 | 3 µs a repair, and interning twice |
| **the engine** | **856** | **~408** | |
| socket writes and TLS 264, handshakes 92, the log 66, writes and the rest 51 | 473 | 473 | untouched |
| **all** | **1,329** | **~880** | **1.5 times the clients** |

Known savings outside the engine give ~785, or 1.7 times. The last 120 ms must come from fewer heartbeats (~50) and from hydration's reads (~70), which take 1 µs a row where the copy needs 0.23.
A shorter hold works against all this: without today's, a node needs a tenth more. So twice the clients is possible only if all of these succeed.

## Room for what follows

- **Being behind makes no work dearer.** A lagging group costs one `Keep` and one `Between`. The tests that need only the row are in `Match`, so a lagging view keeps them. `Input.Changes` may be the net changes of several ticks:
  the view's routes cover all that it has read, and it reads only the last snapshot. Such views must stop at common ticks ([600](0600-views-that-skip-to-the-same-ticks.md)).
- **Large work goes beside the rest.** `Match` takes a range of changes, and all freeing is in slices. Rows of an open transaction have no numbers, so an abort has nothing to release.
- **Shared candidates** are a base view, and a personal part whose set has the base's `Row`s: 9 bytes a row. A mask can later be a third kind of `Set`, since only package `rows` sees inside one.
- **A copy on disk.** No number is an address in the copy, and the lock's holder reads no row.
- **Patches as differences.** A term has both versions, so a delta can carry a second item. A group may use it if the merged term's `Old` is the same `Ref`.

## The parts, and the order of work

| part | files, with their tests and mutants |
|---|---|
| **A**, rows, and this interface | `sys/slab`, `sys/cores`, `ivm/rows`, and `ivm/*.go` but for C's |
| **B**, delivery | `engine/{group,sched,pace}`, `engine/*.go`, `engine/hub` but for D's, `follow/ticker.go`, `gateway/{hold,outbox,pace,heartbeat}.go`, `session/{resume,record}` |
| **C**, views | `engine/registry`, `ivm/{route,access}`, `ivm/{routes,filter,plan}.go`, `lab/oracle` |
| **D**, opening | `query`, `engine/rollover`, `hub/{compile,subscription,queries,migrate}.go`, the rest of `gateway`, `protocol` and the clients, `ops/explain` |

The parts can be built side by side, or D after C. Each step ends with the random cases passing, deletes what it replaces, and is measured against the commit before it.

| step | part | after | change | measure |
|--:|---|---|---|---|
| 1 | A | | The signatures of 2 and 3, over today's memory, with opaque types. The only step that edits every part's files. | nothing moves |
| 2 | B | | Rounds; audits only near a limit | µs a delivery; the hot row |
| 3 | D | | `Value` and `Trace`; then `Prepared` and `PlanID` | µs and garbage for an open |
| 4 | C | | `Stage`, `Match`, `Publish`; freezing as a task | the lock's share; 8 cores against 2 |
| 5 | A | 1 | Interning, holds and `Keep`, still in Go's heap. `invariants` recounts every hold after each tick. B and C add theirs. | Grantham's KB |
| 6 | B | 2 | The pacer | the median against clients a core |
| 7 | A | 5 | Rows, sets and bodies move to slabs, once 30,000 seeds and the mutants pass | KB; the longest collection |
| 8 | B | 2, 5 | Deltas and counts replace the directory | µs a delivery |
| 9 | C, D | 3, 4, 7 | Flat views and routes; flat subscriptions; names in the hello | KB, for each |
| 10 | A | 9 | Delete the steering of the collector; then thin rows, if a client still takes over 70 KB | p99 over ten minutes; KB |
| 11 | C, B | 4, 6 | Merged ticks; hydration's reads; heartbeats | Grantham's p99; clients a core |

Step 5 comes before 7 so that a wrong hold fails a count while it is still harmless.
