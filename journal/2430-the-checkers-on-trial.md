# 2430. The checkers on trial

The checkers had been taught held writes and a pending row's defaults by those who built them. A second person judged each change, and checked the promises against new records.

## What was wrong with the checks

| check | fault | now |
|---|---|---|
| the lab's checker | It followed an abandoned design, in which a pending row shows its constant defaults. It passed a Go client that showed them, and would have failed a right TypeScript client. | A column that an insert left out must be absent. Queries must still list the row by the catalog's constant. |
| the same | It compared a `complete` answer that is sorted by a computed default with SQL, on a NULL, and so passed it whenever the order came out the same. | Such an answer is a violation. |
| the lab's TypeScript guests | They ended at the first frame that came in parts, so no workload with a patch of over 4 KiB could have guests. | They join the parts. |
| the scenes `dumps` and `lacking` | They made their history's tables anew after a restore. Since [2400](2400-restores-on-trial.md) that holds every write, which they would have reported as needless. | The history belongs to an extension, whose tables no dump is expected to have. |
| `overwritten_test.go` | It took any rejection with the nameless message for `constraint`. | It also checks the code. |

For the scenes, `levada resume --whole` would have been shorter. It skips the very questions that they test.

The tests of the user's budget follow [2201](2201-queries-take-turns-at-the-budget.md). One now lets a query be `overloaded` and opened again, but keeps its bound on memory and its exact count of refusals.

Six bugs were planted under the forum workload, and each broke promise 13, while the run without a bug passed. A Go client showed a constant, showed a value for a computed default, listed a row by a wrong constant, or called an answer complete
that a computed default sorts. A node reported a wrong constant, or a constant for a computed default. The first of the node's is now a mutant.

## Tallyboard through a restore

The new scene `tallyboard` has that workload's tables, rules, 20 queries and writes, at scale 0.0005, with twelve TypeScript devices on three nodes. It translates each query and rule into SQL by itself.
Seed 2432 killed a node, crashed Postgres, restored a dump by the manual, and killed another node. No promise broke.

| | |
|---|--:|
| commits | 3,153 |
| states compared with Postgres; their answers | 889; 17,000 |
| writes saved, each once, in order and allowed just before its commit | 550 |
| writes rejected, each with a cause and no effect | 27 |
| writes that waited through the pause | 69 |
| writes held; saved by a retry | 141; 132 |
| saved writes that the restore took back | 59 |

Seed 243050 held too, with five faults and 2,855 states.

## Older reproductions

All 61 scripts on history, devices, operators, writes and records hold. Several needed the steps of the changelog: an `isolation`, `read committed` for a lock, and `held` in place of a rejection, also for a write that is made before its device has caught up.
One no longer provokes its error with a cancelled commit, and its writes are saved after nine such cancels. One, with 3,000 queued writes, missed its 30 s at a load average of 140, and took 12 to 22 s in three later runs.

## Not tried

States with a pending write in the Tallyboard scene, planted bugs in that scene, and most of the standard pass ([800](0800-runs-of-the-black-box-check.md)).
The lab's checker still judges a `complete` answer that only *tests* a computed default by its rows alone.
