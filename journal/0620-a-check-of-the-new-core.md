# A check of the new core under faults

Someone who wrote none of Levada listed its promises from the project's goals and the documents, and then checked what real clients were sent while nodes failed under load.
The check began at `9eff5ef`, just after the core had been rewritten, and was repeated at `ee0dd0e`, after the last fixes. All runs were small, on one busy machine, so they say nothing about speed.

**It found one wrong answer in the server, one way in which the TypeScript client stayed offline, and three mistakes in the lab. All five are mended.** No run had a wrong row of a table,
a version that fell, or a write that was lost, doubled or shown after its rejection.

## What was found

**A count was too high** (promise 79; seed 62052; mended in `39bf9ed`). A node can index the contents of an array. To look up `clubs overlaps [1, 4]` it reads the rows with 1 and then those with 4, so a row
with both comes twice. An aggregate keeps no rows, and relies on the lookup to say whether one can come twice. The lookup said so only of a union. A count or a sum was then too high for as long as its view lived, also where
the test was in the table's read rule. It needed no fault, only a view that was hydrated through that index. The index must also have been built and chosen, which a short run seldom gets to.
The lookup now warns of repeats for any search. `TestARowThatOverlapsAListTwiceIsCountedOnce` got 120 for 90 before that.

**Tabs could stay offline for good** (promise 22; seed 62021; mended in `3c3bcfb`). A frozen tab misses what other tabs post. One missed `setOffline(false)`, woke, became the leader, and kept all tabs offline.
Each tab now repeats the latest choice that it knows of, with its time, whenever the leader speaks.

The lab's own mistakes were these:

| seeds | what it reported | the cause | mended in |
|---|---|---|---|
| 62001, 62002 | 17 rows "not as Postgres has it" | A client was sent a row while one column was hidden, and rightly kept it when it resumed by content after the column had come back. The lab had no hash of that cell. Its comparison of the same clients' whole rows with SQL found them right. | `1ba4e67` |
| 62025 | nothing: it crashed | The recorder of the TypeScript client could not read a compressed patch. Only `make soak` runs that client under faults, so no test had noticed. | `7c64bae` |
| 62032 | 549 violations in one browser | A leader woke from a freeze and sent a hello, which it gave up at once. The checker then ignored the real leader's socket. With that one line taken out, and the counts of writes that follow from it worked out again, the same histories had no violation. | `7c64bae`, `ee0dd0e` |

Three more failures had causes that were **not mended** then. The first [has been since](0660-checks-made-strict-again.md).

- The second run of seed 62032 had a drop that seemed 5.6 s late (promise 12). The node had sent it on time: other clients had its version 6 s before the tab did. The tab was behind with its socket, since it
  records each answer of 1,000 rows before it goes on. The Go client tells the checker when it is behind, and a tab does not, so this can recur on a busy machine.
- Both runs of seed 62021 with one Go client were not valid, because the drill that refills a list did not take place. With fifteen Go clients it did.
- The second run of seed 62052 had no violation, but was not valid, because one of its overlapping faults disconnected no client.

## A second recorder

The lab compares only a sample of states with SQL, and its clients seldom change their claims. So we wrote another recorder, which shares only the Go client and the code that starts a cluster. It is not in the repository.
It has six tables, a read rule of three branches (a claim, a membership with private rows, and a share), and 19 queries with limits, relations, `exists`, `not exists`, search and aggregates. From 24 to 100 clients open and close those
with a grace period of 2 s, change their claims, write, and restart from their storage. Meanwhile three nodes and the log are killed, frozen, drained and wiped, Postgres crashes or loses its slot, tables are truncated,
columns are added, dropped and retyped, and the read rule is replaced every few seconds. Some runs add up to 100,000 hidden rows, which make views costly and commits large. Others have tiny budgets, or the race detector.

Afterwards it replays its own replication slot into a model, in which each query is written by hand. It checks **every** state: each complete answer, that each held row is current and readable under that state's claims and rule, and
that the version has not fallen. Each write must be settled once, applied once or never, in order, and not be shown after its rejection. In the end every client must be current, and its replica must empty when its queries are closed.

**All 30 runs passed, with 782,493 states;** 4 of them, with 100,168 states, were at `ee0dd0e`. With every fiftieth commit left out of the model it reported 66 violations of four kinds, so it can fail. Its very first run
reported four wrong answers through a mistake of its own: it took a token that the client sent next for the one that a patch had answered. It has no array, and so did not find the wrong count.

## The lab's runs

Most had three nodes, 200 clients, 100 commits a second and scale 0.004, with clients that misbehave and named mutators. Those with TypeScript clients had 40 others, and Films had 60 or 120.
A seed was run again only after a fix, or with more Go clients for its drill, and every run is listed. "Passed" is about answers. Every such run was `MISSED`, since small runs miss the bounds on cores and memory, and many also took over 8 s to recover.
Commit `ee4c080f` has the reports, as `docs/runs/check-SEED-COMMIT.json`; only the run that crashed has none. The second recorder's runs made no reports.

| commit | seed | workload | faults | with | states: with SQL, of all | passed |
|---|--:|---|---|---|--:|---|
| `9eff5ef` | 62001 | Parleyhall | `migrate+kill-node` |  | 1,000 of 9,851 | **no:** 10 reported |
| `9eff5ef` | 62002 | Ledgerwick | `migrate+overload` |  | 1,000 of 4,849 | **no:** 7 reported |
| `9eff5ef` | 62003 | Quillnest | `mixed` |  | 1,000 of 6,959 | yes |
| `9eff5ef` | 62004 | Longview | `kill-node,pause-node,wipe-node` |  | 1,000 of 8,395 | yes |
| `9eff5ef` | 62005 | Quillnest | `kill-node` | attackers | 1,000 of 3,172 | yes |
| `9eff5ef` | 62006 | Ledgerwick | `cut-node,stale-disk` |  | 1,000 of 3,400 | yes |
| `9eff5ef` | 62007 | Parleyhall | `mixed` |  | 1,000 of 8,147 | yes |
| `9eff5ef` | 62008 | Longview | `migrate+cut-node+kill-tailer` |  | 1,000 of 14,619 | yes |
| `9eff5ef` | 62009 | Quaydesk | `migrate+power-cut` |  | 1,000 of 21,730 | yes |
| `9eff5ef` | 62010 | Parleyhall | `overload` |  | 1,000 of 2,976 | yes |
| `9eff5ef` | 62011 | Quillnest | `migrate+failover-postgres` |  | 1,000 of 7,786 | yes |
| `9eff5ef` | 62012 | Ledgerwick | `wipe-all-nodes` | attackers | 1,000 of 1,639 | yes |
| `9eff5ef` | 62013 | Tallyboard | `mixed` |  | 1,000 of 15,878 | yes |
| `9eff5ef` | 62014 | Longview | `kill-records+lose-slot` |  | 1,000 of 6,595 | yes |
| `d64762b` | 62001 | Parleyhall | `migrate+kill-node` |  | 1,000 of 9,583 | yes |
| `d64762b` | 62002 | Ledgerwick | `migrate+overload` |  | 1,000 of 4,772 | yes |
| `d64762b` | 62021 | Parleyhall | `migrate+kill-node` | TypeScript | 1,000 of 4,153 | **no:** 1 reported |
| `d64762b` | 62022 | Quillnest | `migrate+pause-node` | attackers | 1,000 of 8,153 | yes |
| `d64762b` | 62023 | Ledgerwick | `mixed` |  | 1,000 of 5,058 | yes |
| `d64762b` | 62024 | Longview | `overload` |  | 1,000 of 5,968 | yes |
| `d64762b` | 62025 | Quillnest | `cut-node,kill-node` | TypeScript |  | **crashed** |
| `d64762b` | 62026 | Parleyhall | `migrate-no-trigger+restart-postgres` |  | 1,000 of 8,416 | yes |
| `d64762b` | 62027 | Ledgerwick | `rolling-restart,cut-from-log,cut-from-postgres` |  | 1,000 of 5,542 | yes |
| `d64762b` | 62028 | Quillnest | `corrupt-disk,replace-machine,wipe-records` |  | 1,000 of 4,375 | yes |
| `3c3bcfb` | 62021 | Parleyhall | `migrate+kill-node` | TypeScript | 1,000 of 3,870 | **not valid** |
| `3c3bcfb` | 62025 | Quillnest | `cut-node,kill-node` | TypeScript | 1,000 of 1,817 | yes |
| `3c3bcfb` | 62031 | Ledgerwick | `lose-slot,pause-node` | TypeScript | 1,000 of 2,202 | yes |
| `3c3bcfb` | 62032 | Longview | `mixed` | TypeScript | 1,000 of 7,930 | **no:** 549 reported |
| `3c3bcfb` | 62032 | Longview | `mixed` | TypeScript | 1,000 of 8,022 | **no:** 2 reported |
| `3c3bcfb` | 62033 | Tallyboard | `migrate` | TypeScript | 1,000 of 18,444 | yes |
| `3c3bcfb` | 62034 | Quaydesk | `bad-links,kill-node` | TypeScript | 1,000 of 19,699 | yes |
| `7c64bae` | 62021 | Parleyhall | `migrate+kill-node` | TypeScript | 1,000 of 6,873 | yes |
| `7c64bae` | 62041 | Ledgerwick | `full-disk` |  | 1,000 of 4,689 | yes |
| `7c64bae` | 62042 | Parleyhall | `migrate+overload` |  | 1,000 of 6,380 | yes |
| `7c64bae` | 62043 | Quillnest | `bad-links,slow-clients` | TLS | 1,000 of 4,329 | yes |
| `7c64bae` | 62044 | Longview | `migrate+kill-node` | attackers | 1,000 of 13,524 | yes |
| `7c64bae` | 62045 | Quaydesk | `mixed` |  | 1,000 of 25,150 | yes |
| `7c64bae` | 62046 | Ledgerwick | `migrate+lose-slot` |  | 1,000 of 5,455 | yes |
| `7c64bae` | 62051 | Films | `migrate+kill-node` |  | 1,000 of 144,712 | yes |
| `7c64bae` | 62052 | Films | `mixed` |  | 1,000 of 116,410 | **no:** 8 reported |
| `39bf9ed` | 62052 | Films | `mixed` |  | 4,000 of 118,102 | **not valid** |
| `39bf9ed` | 62053 | Films | `lose-slot,kill-node,wipe-all-nodes` |  | 4,000 of 71,800 | yes |
| `39bf9ed` | 62054 | Films | `kill-node,pause-node` | TypeScript | 4,000 of 123,553 | yes |
| `ee0dd0e` | 62061 | Parleyhall | `migrate+kill-node` |  | 1,000 of 9,675 | yes |
| `ee0dd0e` | 62062 | Ledgerwick | `migrate+overload` |  | 1,000 of 8,082 | yes |
| `ee0dd0e` | 62063 | Quillnest | `mixed` |  | 1,000 of 5,792 | yes |
| `ee0dd0e` | 62064 | Longview | `pause-node,wipe-node,cut-node` |  | 1,000 of 10,530 | yes |
| `ee0dd0e` | 62065 | Films | `lose-slot,kill-node,pause-node` |  | 4,000 of 119,262 | yes |
| `ee0dd0e` | 62066 | Quaydesk | `kill-node` | attackers | 1,000 of 18,481 | yes |
| `ee0dd0e` | 62067 | Tallyboard | `kill-node,pause-node` | TypeScript | 1,000 of 6,268 | yes |
| `ee0dd0e` | 62068 | Films | `migrate+power-cut` |  | 4,000 of 176,020 | yes |

That is 51 runs, of which 42 passed. The runs at `d64762b` had the lab's first fix, and those at `3c3bcfb` had the recorder's fixes as they were made.

## The promises

[The list](../spec/promises.md) has every promise of the project's goals and each invariant of the design. These have no test that fails when they are broken:

- The three that are about scale (7, 14 and 15), as the list itself says. Nothing that `make` repeats crashes a node with 40,000 clients.
- The TypeScript client's promises under faults, outside `make soak`. Even there its hello never travels in the upgrade request, and what it shows of an aggregate is not judged.
- That a refusal as `overloaded` was needed (77), under faults. The checker accepts every one, and the report only counts them.
- An aggregate that is read through a node's own index, in the examples: only Films has aggregates, and `make soak` does not run it.

## Tests that were replaced with the core

We read the changes to fault tests and to the checkers since `18a7216`. None hides a wrong answer, and the gateway's, the log's and the lab's faults are as strict as before or stricter. Four saw less than they had. The last three have [since been made strict](0660-checks-made-strict-again.md), and the first has [its own entry](0671-twins-in-the-simulation.md).

- **Promise 70.** The old test ran 200 cases in the simulation, and also compared times and counted work. The new ones run two long cases against real nodes, and compare patches. They cover more columns and rules, and the promise no longer
  covers time, so they fit it. But they do not assert that a common view was reached, as the old one did. Twelve seeds passed in a run of 24 that we cut short.
- **The simulation** accepts any early drop if a case has a budget for the user or the node, and any `overloaded` if it has one for the node or a deadline. That is about one case in twelve, and the old core had neither behaviour.
- **`TestANewIndexIsUsedOnceItIsBuilt`** now asks `levada explain` and not a live query, since a missing index no longer causes a refusal.
- **A rolling restart that overlaps other faults** no longer has to show an effect on clients. Alone, it must hand them over and disconnect nobody, which is stricter.

## What was not checked

Speed and scale, separate machines, skewed clocks, restores, partitions and signed-out clients. The lab compared about one state in 19 with SQL.
