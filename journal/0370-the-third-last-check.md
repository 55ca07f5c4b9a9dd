# The third last check

Someone who wrote none of Levada, and read none of its code under `internal/`, checked `1123980`. Six changes of the product followed, and some runs that
each could affect were made on a build that had it, the last on `a9eb7ed`. No run was made again with its seed.

**Of 47 runs, 46 passed, and none had a wrong row or patch, or a write that was lost, doubled or revived.** The other was not valid. One promise was broken
all the same, where the checker does not look.

## What was found

**Promise 62 did not hold: a write could be rejected for a migration that its node had yet to hear of.** The [second reader](0270-the-last-check-again.md) complained of
`bad_write` rejections in Gavel. Most named a column that the fault had really taken away. But in seed 37201 a column had its name back, a write was made 25 ms later, and
19 ms after that it was rejected, by the name that the node still knew. Postgres's catalog in the capture showed two such among that run's 28.

It needs no fault. With one process, add a column or undo a rename, and at once send a write that names it: 17 of 20 were rejected with the event trigger, and 20 of 20
without. Since `4fbf1a5` a node catches up first. Then none of 40 was, twice, and each of the 50 such rejections in later runs of Gavel named a column that Postgres lacked.
The checker still judges no `bad_write`.

**After a new epoch, all nodes can wait for a copy that none is making.** In two runs of `mixed` they did so for 28 and 26 s (seeds 37112 and 37305), and served nobody. Both times log servers were
being paused in turn, which may have kept restarting [the 10 s of patience](0023-joining.md). We did not show that. It cost only time, and is not mended.

**Seed 37203 was not valid,** as eight clients lost their sockets during a migration. They were handed over by a node that the failover before had left with 68 of 120 full
clients. The fault takes any lost socket for its own.

## Two doubts

**Sockets lost in a migration** ([321](0321-one-hub-for-life.md)). `scripts/measure.sh small --fault migrate` ran twice on nine cores (`1123980`, seeds 37001 and 37002). No socket was lost, and the load
lagged by 31 ms at most. Commits were held for up to 5.3 and 5.9 s, longer than a client bears silence, so holding a group does not by itself cost its socket. That supports the guess; two runs cannot prove it.
Promise 7 was missed meanwhile, with a p99 of 1.8 and 1.2 s.

**A group that stays on the old schema** ([310](0310-hashes-that-follow-a-migration.md)). It happened in all three runs of `migrate` beside hostile clients: one to three groups, until the attack stopped, up to 113 s.
They are probably the attackers' own, but the metrics do not say. On Tallyboard the others' p99 meanwhile was under 90 ms. No numbered promise is touched, since a replica may lack what was added;
"some seconds later" in [postgres.md](../docs/postgres.md#migrations) was too much. But those runs' later steps had no load, so they show little.

So two runs of Gavel had our own migrations, about one every 2 s, which wait for no group and also replace read rules. Nine times they closed a table's write rule, which no fault does. All 84
writes that were made and settled within those times were rejected, and Postgres had none. All 661 that were allowed outside them were saved.

## The runs

Each had three nodes, 150 to 400 clients of which 30 to 120 were full, 60 or 100 commits a second, and `--scenario all`. Three ran at once on nine cores of a busy machine. Gavel is that of 270; Huddle,
with long unlimited lists, Plaza, Orbit and Odd are also kept outside the repository.

| faults | workload | seed | commit | states: with SQL, of all | passed |
|---|---|--:|---|--:|---|
| `migrate` | Tallyboard | 37101 | `1123980` | 2,000 of 48,206 | yes |
| `migrate-no-trigger` | Quaydesk | 37102 | `1123980` | 2,000 of 36,694 | yes |
| `migrate`; hostile clients | Gavel | 37103 | `1123980` | 3,000 of 30,959 | yes |
| `overload` | Quaydesk | 37104 | `1123980` | 2,000 of 11,886 | yes |
| `mixed` | Huddle | 37105 | `1123980` | 300 of 8,376 | yes |
| `mixed` | Orbit | 37106 | `1123980` | 1,500 of 33,939 | yes |
| `overload` | Gavel | 37107 | `1123980` | 3,000 of 6,400 | yes |
| `migrate-no-trigger+kill-node+kill-tailer` | Gavel | 37108 | `1123980` | 3,000 of 18,599 | yes |
| `migrate+kill-node` | Plaza | 37110 | `1123980` | 1,000 of 13,291 | yes |
| `migrate` | Huddle | 37111 | `1123980` | 300 of 11,646 | yes |
| `mixed` | Odd | 37112 | `1123980` | 1,500 of 4,540 | yes |
| `mixed`; hostile clients | Tallyboard | 37113 | `1123980` | 2,000 of 34,592 | yes |
| `migrate+overload` | Quaydesk | 37114 | `1123980` | 2,000 of 21,851 | yes |
| `migrate-no-trigger` | Orbit | 37115 | `1123980` | 1,500 of 32,535 | yes |
| `mixed` | Gavel | 37117 | `1123980` | 3,000 of 21,243 | yes |
| our own migrations; hostile clients | Gavel | 37120 | `1123980` | 3,000 of 39,483 | yes |
| our own migrations, with `cut-node`, `kill-node`, `pause-node` and the tailer's faults | Gavel | 37121 | `1123980` | 3,000 of 33,103 | yes |
| `failover-postgres`, `migrate-no-trigger` | Tallyboard | 37122 | `1123980` | 2,000 of 72,237 | yes |
| `migrate`, `failover-postgres` | Quaydesk | 37123 | `1123980` | 2,000 of 58,349 | yes |
| `migrate-no-trigger+overload` | Gavel | 37124 | `1123980` | 3,000 of 14,557 | yes |
| `kill-node`, `failover-postgres`, `rolling-restart`; hostile clients | Huddle | 37125 | `1123980` | 300 of 9,101 | yes |
| `migrate-no-trigger+cut-node+kill-tailer` | Odd | 37126 | `1123980` | 1,500 of 9,320 | yes |
| `migrate`; hostile clients | Tallyboard | 37127 | `1123980` | 2,000 of 80,903 | yes |
| `kill-node`, `failover-postgres`, `kill-records`; hostile clients | Quaydesk | 37131 | `1123980` | 2,000 of 35,280 | yes |
| `migrate-no-trigger+kill-tailer` | Gavel | 37201 | `a1eb553` | 3,000 of 19,387 | yes |
| `restart-postgres`, `migrate-no-trigger` | Tallyboard | 37202 | `a1eb553` | 1,200 of 75,536 | yes |
| `failover-postgres`, `migrate-no-trigger` | Gavel | 37203 | `a1eb553` | 3,000 of 28,503 | **no** |
| `migrate-no-trigger+power-cut` | Quaydesk | 37204 | `a1eb553` | 1,000 of 28,108 | yes |
| `migrate-no-trigger+pause-tailer+cut-node` | Odd | 37205 | `1cd55c7` | 1,500 of 11,198 | yes |
| `migrate`; hostile clients | Tallyboard | 37206 | `1cd55c7` | 1,200 of 73,466 | yes |
| `mixed` | Quaydesk | 37207 | `1cd55c7` | 1,000 of 33,294 | yes |
| `overload` | Plaza | 37208 | `1cd55c7` | 1,000 of 5,003 | yes |
| `migrate-no-trigger+kill-tailer` | Gavel | 37301 | `e24f859` | 2,000 of 19,788 | yes |
| `kill-node`, `kill-node`, `rolling-restart`; hostile clients | Tallyboard | 37302 | `e24f859` | 1,000 of 45,584 | yes |
| `migrate+cut-node` | Gavel | 37303 | `e24f859` | 2,000 of 18,640 | yes |
| `kill-node`, `failover-postgres` | Quaydesk | 37304 | `e24f859` | 1,000 of 29,437 | yes |
| `mixed`; hostile clients | Orbit | 37305 | `e24f859` | 1,000 of 14,158 | yes |
| `migrate-no-trigger+kill-node` | Quaydesk | 37306 | `e24f859` | 800 of 40,757 | yes |
| `overload` | Tallyboard | 37307 | `e24f859` | 1,000 of 14,001 | yes |
| `rolling-restart`, `kill-log`, `corrupt-disk`, `kill-node` | Tallyboard | 37401 | `a814630` | 1,000 of 51,817 | yes |
| `migrate-no-trigger+rolling-restart` | Gavel | 37402 | `a814630` | 2,000 of 20,320 | yes |
| `wipe-log`, `lose-slot`, `kill-node` | Quaydesk | 37403 | `a814630` | 800 of 28,128 | yes |
| `kill-log`, `wipe-log`, `kill-node` | Tallyboard | 37501 | `a9eb7ed` | 800 of 30,401 | yes |
| `migrate-no-trigger+power-cut` | Gavel | 37502 | `a9eb7ed` | 1,500 of 16,003 | yes |
| `power-cut`, `replace-machine` | Quaydesk | 37503 | `a9eb7ed` | 500 of 17,773 | yes |
| `full-disk` | Tallyboard | 37504 | `a9eb7ed` | 600 of 52,599 | yes |
| `full-disk` | Gavel | 37505 | `a9eb7ed` | 1,500 of 18,516 | yes |

That is 634 injuries, and 77,300 states and 4,570 last states compared with SQL. The second reader followed 1,379,507 patches and 26,961 writes. Besides the rejections
above, and those of the rule that we closed, it found nothing, and no reset within an epoch. "Passed" is about answers: each of those runs was `MISSED`, as small runs always miss the bounds on cores and memory, and many missed those on time too.

## The promises

Since `a2803e6`, two were made weaker to fit the code. **12** lost its "missed on a starved node", which is mended, but now lets a drop be late while a migration holds the group. **40** no longer
says that an attack leaves the others within their bounds. And `client.md` now says that a pending write which names a hidden column is not shown. 46 and 61 became stronger, and 69 is new.

The project's goals set no time for a drop, and except overload, so their own promises stand through those changes. They have limits that were not all on the list, and now are: 1 s at p99 is missed during a migration
that reaches most groups (7); Postgres itself can lose a confirmed write (3); and without the event trigger, "one version" has two exceptions (4, 46). We also mended 13, 14, 54, 61 and 69.

## Today's changes to the checker and the lab

None lets a wrong row pass that failed before, but for the first of these.

- `a22ef81` is stricter in most ways, and **looser in one:** once a table has been migrated, a simulated client that leaves before the end may lack any of its columns. Before, that was a false alarm while the column was hidden,
  but it is now excused for the rest of the run. Two figures of time also count less: the smallest audiences' is lowered where SQL shows that a row was out of sight, and a patch with a new schema is no sample unless a commit changed its rows.
- `a1112c3` renames some failures of promise 12 as "not valid". They still fail the run, but are no longer counted as violations.
- `b197215` is stricter. `55eb9d6` expects another answer, as exactly.
- `TestMigrationsAndNewRulesAreFollowed` asked for five cells, and now asks for seven, with the last one's name and value. That is stricter.
- `8752f2f` sends only clients that lost their node to the spare. That is what `lab.md` says, and less load for the spare than before, so its earlier runs do not compare.

## What was not checked

- Speed and scale; steering, which needs more clients than these runs had to show much; separate machines.
- Seventeen states in eighteen against SQL; those had their position, digest and ledger checked.
- A migration at the same time as a crash or failover of Postgres, which the lab refuses. So `a1eb553`'s own case was met only by chance, if at all.
- Needless refusals. The TypeScript client and named mutators under faults; partitions; a restore; TLS; skewed clocks.
- That each test named in the promises checks what it is named for. Each exists.
