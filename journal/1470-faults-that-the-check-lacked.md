# 1470. Faults that the black-box check lacked

**The problem.** The check held in 40 runs of 40 on a build in which testers then found lost writes and wrong answers. It had none of the faults that those bugs take.

**The decision.** Add the faults, and no verdict. Each had to break a promise at `ba107268`.

| fault | seed | broken at `ba107268` | bug |
|---|--:|---|---|
| `failover-without-backend` | 1470203 | `right-outcome`, 290 times | WR1 |
| `failover-from-hung-primary` | 1470206 | `convergence`: no node followed or started in 30 s | HS2 |
| `long-isolate-equal` | 1470205 | `says-so`, `hands-over` | HS11 |
| `copies` | 1470201 | `saved-means-committed`, 32 times; `right-outcome`, 181 | DV2, DV3 |
| `lacking` | 1470202 | It could not go on, since `levada resume` failed. | CK1 |
| `lacking`, with the note that causes CK1 deleted by hand | 1470202 | `at-most-once`; `real-ids`; and `no-wrong-patch`, only for that build's other error code | OP3, OP6 |
| … only `before-release`, once sleepers updated others' rows too | 1470202 | `real-ids` | OP1 |

`split-equals` and `long-strand-equal` broke nothing there. `lacking` did not show OP7, and has no dump of an earlier release.

## The pass, from seed 1470100

It had five cores, on which builds and other tests also ran. The builds were `e828c9a7` and later ones, as fixes came. "Loop" is `harness_loop_p99_ms`.

We first ran three at once, which was a mistake. The seeds 1470101 to 1470103 broke `convergence` and `within-a-second` before any fault, with loops of 554 to 1,926 ms, and we stopped the next three.
Then each of the 40 ran once, two or three at a time, of which only one had 40 devices. **30 held.** These did not, and a later run replaces none:

| seed | broken | cause | later runs |
|--:|---|---|---|
| 1470100 | `convergence`, `within-a-second` | Not proved. It wants a whole machine; loop 983. | none |
| 1470101 | `real-ids` | The check. By the manual, Postgres now rejects a reply to a lost note's real id. | The same record holds. |
| 1470105 | `convergence` | [CK2](bugs/CK2-a-mutator-with-a-lost-id-waited-for-ever.md) | held |
| 1470107 | `convergence`, `within-a-second` | Likely starved clients; loop 321. | broke `convergence` beside other tests, and then held |
| 1470108 | `within-a-second` | Not proved; loop 584. | the same, at 467 |
| 1470109 | `real-ids`, `convergence` | [CK4](bugs/CK4-anothers-change-rejected-a-queued-mutator.md); likely starved clients | held |
| 1470127, 1470128 | `writes-wait`, `right-outcome`, `no-wrong-patch` | [CK3](bugs/CK3-a-dump-without-an-unsynced-table-drops-writes.md), which is open | held, once the scene avoided that |
| 1470131 | `real-ids` | Likely CK4, of which a part is open. | held |
| 1470134 | `moves-in-time`, at 265 ms | Busy cores. | held on idle ones |

The new runs, on those builds:

| run | seeds and outcomes |
|---|---|
| `failover-without-backend` | 1470203 broke `harness`: it counted open connections, which the backend discards. 1470140 broke `within-a-second` with a loop of 270, and then held. |
| `failover-from-hung-primary` | 1470206 held. 1470141 broke `no-crash`: the check started Postgres before its killed children had gone. With that mended, it held. |
| three equal nodes | 1470205 and 1470142 held. |
| `lacking` | 1470202 found [CK1](bugs/CK1-resume-failed-once-a-table-had-left-the-file.md), and then held, as did 1470144. 1470143 broke `no-needless-refusal` for a table that the restore had dropped. The scene now allows that, and held. |
| `copies` | 1470201 and 1470145 held. |

The plants were not run.

## The soak, at seed 1470300

It still has no whole result. These ran on the same cores, on Tallyboard.

| run | s | processor s | outcome |
|---|--:|--:|---|
| `migrate` | 281 | 379 | **Failed** beside other tests: one recovery took 31.5 s, and one client lost its socket, as in P51. It was not run with room, so the cause is not shown. |
| `mixed` | 585 | 886 | No answer was wrong. It missed its targets: a recovery took 50.5 s, and it counted 479 updates that never arrived and 40 clients that never loaded. |
| `guests:kill-node` | 56 | 40 | **Failed** beside a build and other tests, and ended unchecked. A tab gave up its storage, since "another tab holds the database", as in [1251](1251-the-soak-on-the-flat-engine.md). |
| … on five idle cores | 113 | 330 | No answer was wrong. It missed only the targets for memory and for clients a core. |

## Later, at 06235670, with room

- The run of `roll-back-postgres` with 20 clients held, at seed 1470109. The run with 200 clients had not ended when our limit of 430 s stopped it.
- `make soak` **failed** in its first part, the random test of transactions, on 5 of 60 seeds, and so ran no fault. Four were [PD31](bugs/PD31-a-crash-around-a-polled-migration.md). In the fifth, Postgres asked for another try at a snapshot, which a node makes and the test did not.
  With the test changed for both, 61 seeds passed.
