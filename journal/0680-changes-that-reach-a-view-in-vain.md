# 680. Changes that reach a view in vain

**The problem.** A change finds its views by *routes*, which are equalities such as `ticket.team_id = 7`. A view that a route matches is repaired, as a task of its own. On Quaydesk seven in ten
of those repairs changed nothing ([581](0581-shared-parts-and-common-views.md)).

**A wrong guess.** We took it for a matter of broad routes, and meant to start by weighing them better. Counting the vain repairs by query and by changed table showed that three quarters had no route at all.
A ticket had entered a shared list, and so every user's personal part, "my read marks for these tickets", was run to find that the user had no mark for it.

## What we changed

**1. A personal part has a filter of its user's join values** (`98736fd`). It keeps two bytes for each ticket that the user has a mark for. When the shared list gains or loses a ticket that is not among those,
the registry hands the part its new parents without a task. A part makes its filter only after its first such repair, so quiet lists pay nothing. We also considered looking up, once for all users, who has a mark for the
new ticket. That costs as many reads as the ticket has marks, and the shared list would have to know the plans of its dependents. We did not build it.

The filter is only as good as the index by user. When Quaydesk's table of marks had none, the attempts to make filters failed and more than tripled the work of repairs, with few repairs saved. It now gets that
index from its declarations ([683](0683-indexes-from-the-declarations.md)).

**2. A changed row can be routed by its children** (`3b92fe4`). A hundred lists of one project may differ only in "has the label X". The router now looks up a changed issue's labels once, and tells only the
lists for those. `18a7216` did this too, and the new engine had lost it. The router reads only if some view has the issue's other values. If the issue has many labels, or the same commit changed one, all hundred lists are told.

Where children are many, that fallback is the rule. "The albums that have this photo" has no other equality, so every change of an album reached all 3,500 such views of Silverfold, and 94% of its repairs were vain. Such a view
is now routed by the rows of its subquery instead, which are a few album ids (`23c7a0c`).

**3. Routes are chosen after the list has been read, and without counting** (`3b92fe4`). Before, each way to route was priced by counts, with a charge for each route. That cost more than most hydrations, so it was done by habit, and the
charge kept "my channels in this team" routed by the team. But reading the list has already shown what matters: the rows that were read and turned down are the ones whose changes would come in vain. If those are most of the rows,
the view takes narrower routes, by the branches of an `or` or by a subquery's rows. It mostly has those rows already, from its access path. If it has not, it reads them only once vain repairs have cost as much, and later views of that query then do so at once.

**4. The router asks the view before it queues a repair** (`3b92fe4`). It already tested the changed row's own columns. It now also drops a change if the view does not hold the row, has judged it before, and none of the
columns that its subqueries join by has changed. It cannot ask a view that is frozen, so the first such change is still a repair.

## What came of it

Each figure is one run of 40 s with 2,500 clients at scale 0.2 (Longview 0.025), on a busy shared machine. They are counts, which that hardly affects. Other work on the engine landed between the two commits too.

| | vain repairs at `b9051ec` | of all repairs | at `7255650` | of all repairs |
|---|--:|--:|--:|--:|
| Quaydesk | [149,192](runs/plans-before-quaydesk.json) | 71% | [21,795](runs/plans-counts-quaydesk.json) | 27% |
| Parleyhall | [139,528](runs/plans-before-parleyhall.json) | 70% | [10,528](runs/plans-counts-parleyhall.json) | 14% |
| Quillnest | [60,915](runs/plans-before-quillnest.json) | 65% | [19,919](runs/plans-counts-quillnest.json) | 38% |
| Ledgerwick | [20,357](runs/plans-before-ledgerwick.json) | 34% | [5,503](runs/plans-counts-ledgerwick.json) | 13% |
| Longview | [15,886](runs/plans-before-longview.json) | 83% | [3,075](runs/plans-counts-longview.json) | 47% |

On three newer apps the share is 2% (Cratewright), 3% (Murmurwell) and 18% (Silverfold); [682](0682-counting-against-racing.md) links those runs. We have not repeated Quaydesk at scale 0.5, where the share was 72%.

**We cannot show a gain in processor time from these runs.** The machine's load moved the node's cores by more than the repairs could: Quaydesk took 0.59 cores before and 0.67 after.

In the random test of [602](0602-how-good-the-plans-are.md), on its schemas 101 to 148, the changes that match a view's routes are within three times the best routes' for 92.5% of views, where it was 86.4%. Counting only those that
the router then lets through to a repair, it is 96.2%. **That is short of 99%.** That test gives a view no traffic to learn from, and its best routes go by a range in each branch and subquery, where a view has one range.

## What is left

- A row that must be judged to know that it fails: most of Quillnest's. A document that this audience may not read is edited, and so moves into a list's range.
- A child whose parent has the list's equalities but fails a pattern, as when a ticket is shared that a search does not match: a third of Quaydesk's. The router would have to read the parent and test it. That would
  save about 130 repairs a second of a few microseconds each, so we left it.
- The first change of parents for each personal part: most of Longview's.

## How it is checked

We took out ten guards of these mechanisms and of the planner, one at a time. The random tests of `internal/oracle` caught four within 1,200 seeds. **They missed six,** and each of those now has a test of its own, in `internal/hub`, which fails without its guard.
