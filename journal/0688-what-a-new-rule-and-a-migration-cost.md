# 688. What a new rule and a migration cost, on real nodes

**The problem.** A client whose read rule changes should wait at most 3 s, and a migration should delay other clients by at most 100 ms. Neither had been measured on real processes since the engine was rebuilt.

**How we measured.** The lab's fault `migrate` takes the most written small table through every kind of migration, one straight after another, under the workload's full load. Each is one run with TLS, with the node on 3 cores of a machine
that others were using. In Ledgerwick (6,667 clients) the table is `activity`. In Longview (10,000 clients) it is `person`, which nearly every view reads, so that is the worst case.

| the longest wait of any commit | [Ledgerwick](runs/migrate-ledgerwick.json) | [Longview](runs/migrate-longview.json) |
|---|--:|--:|
| add a column with a default | 0.16 s | 0.45 s |
| add one that must be backfilled | 2.2 s | 1.3 s |
| tighten the table's read rule | 1.9 s | **7.7 s** at p99 of the worst second, and **36 s** |
| restore the rule | 1.9 s | **30 s** |
| until every client has an added column | 4 s | 15 s |

**The bound on a new rule holds on Ledgerwick, and is missed on Longview. The bound of 100 ms is missed on both.** No answer was wrong. **Both runs fail** the lab's own limit of 30 s for a recovery, in later steps. On Ledgerwick that was while other
work had the node's cores. On Longview the node was full throughout, and steps that close a table and open it again cost 2,464 connections. The lab also counts it as a missed update when a client gets a new column long after the others.

**Why.** No patch may follow the old rule once the new one is committed, so a client waits until its views have been opened again. On Longview that is all views of all clients, which is as much work as their first loads: 8 s for three cores.
Users with the largest views come last, as they are furthest in debt. The next migration came before they were done, and the next after that, which makes the 36 s.

## What we mended

A migration that leaves the old views usable is followed in the background: a *rehearsal* opens a client's next views while it is still served from the old ones. Two faults let rehearsals hold up real work.

- Background work fell due after 5 s, but a user in debt after up to 12. So each slice of such a user's patch waited 7 s behind rehearsals that nobody was waiting for. The background now comes behind all debt (`26bd231`).
  In a first run on Longview, whose report we did not keep, adding a column had taken 3.4 s and a backfill 15.6 s.
- A view that a rehearsal had begun stayed in the background when a real client came to wait for it. That client now takes it over (`3b5b4aa`). A test shows the fault, but the runs show no gain.

## What would reach the bound, and is not built

- *Announce a rule before it takes effect,* so that nodes can rehearse it. Every client would have to have its views twice at that moment, since all must move at once.
- *Judge a view's rows again in place,* instead of opening a new view. That needs a plan that can be exchanged under a running view.

We also saw that a node's own indexes are lost with a rewritten column, and that its views are opened again before those are rebuilt. On Ledgerwick's products that took 16 s of processor time.
