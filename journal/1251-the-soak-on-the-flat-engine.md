# 1251. The soak and the mutants on the flat engine

Neither had run since the engine was rewritten.

**`make mutants` passed at `ee0da3d7`,** from seed 43. All 47 bugs fired and were caught on three seeds, and all 16 trials passed without a bug.

**The soak has no whole result.** It had seed 950108, and two cores that other tests shared, at a load of 60 to 200. One run wants three cores.
Of its 106 runs, 23 had ended when we wrote this: **12 passed, and 11 failed.** The checker judged 21, and found no violation.

| build | passed | failed |
|---|---|---|
| `ee0da3d7` | `kill-node` on both workloads, `pause-node` | `cut-node` on both, `pause-node`, `lose-slot`, `failover-postgres` |
| `ab136d6f` | `overload`, `wipe-node`, `corrupt-disk`, `power-cut`, `rolling-restart` | `migrate`, `guests:kill-node`, `migrate+lose-slot` |
| `505e004e` | `kill-tailer`, `stale-disk` | `guests:failover-postgres`, `slow-clients` |
| `4713ffbc` | `full-disk`, `wipe-all-nodes` | `migrate-no-trigger` |

## The failures

We ran some again on twelve quiet cores, with the same seed, to learn whose fault they were. Those runs replace none.

| run | what failed | the load's own lag at p99, s | on quiet cores |
|---|---|--:|---|
| `cut-node`, on both | Recovery took 35 and 32 s. | 4.1; 8.0 | passed, with the same build, in 0.1 s |
| `pause-node`, Quaydesk | The generator fell short. | 2.6 | passed at `505e004e` |
| `lose-slot`, Tallyboard | The same; 4 sockets closed; recovery took 43 s. | 5.3 | the same |
| `failover-postgres`, Quaydesk | The same; 98 sockets; 35 s. | 16.7 | the same |
| `migrate`, Tallyboard | 18 sockets closed, as in the open bug P51. | 4.2 | the same |
| `migrate+lose-slot`, Quaydesk | Clients left frames unread, so 12 drops could not be judged. | 9.5 | not run |
| `slow-clients`, Quaydesk | The other clients waited 2.1 s. | 1.8 | not run |
| `migrate-no-trigger`, Tallyboard | Two recoveries took 37 and 34 s, and a later step did not go as it must. | 3.4 | not run |

The five at `ee0da3d7` were partly our own doing. To save time we ran up to five at once, and their checks in Postgres took the cores from the others' load.

## The two runs with tabs ended unchecked

In both, a tab gave up its storage, since "another tab holds the database". We first guessed that a pause of 14 s had overrun the client's patience of 15 s. Three traced runs also failed, one of them before any such pause.

A leading tab's event loop stood still for 6 to 10 s at a time, and one transaction lasted 27 s. Of two such stops, over 95% went to the recorder: each line is a synchronous request, which then took 300 ms.
The recorder shares one event loop with all the guests that run in Node, which is the likely cause. So the client did what `docs/client.md` says.

On twelve cores, `guests:kill-node` **failed** in the same way beside four other runs, at `505e004e`. It passed beside one, at `4713ffbc`. It also passed on Tallyboard, on the busy cores, with 16 clients and 30 commits a second.
The recorder should get a thread of its own. Until it has, run few others beside these.

## Seed 970108: a wrong answer

This soak ran nine at a time on 23 cores, at `bb4a5dad`. Its last few runs had the nodes of `a1168b1f`. We stopped it after 62 of the 106, so it had no mixed faults, migrations or guests.
**61 passed. In `pause-node` on Quaydesk, a client lacked a row** ([1293](1293-an-entry-that-nobody-kept-current.md)).
