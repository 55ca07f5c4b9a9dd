# 962. Checking restores, standbys and pending values from outside

## The problem

[The black-box check](../lab/blackbox/README.md) never restored a dump, moved the sequences on by itself after every restore, and gave every column in its inserts.
So it judged none of the promises of the seal, of fresh ids or of pending values. It had also come to excuse too much after a restore.

## What it found

**A client's second restore gave up its waiting writes.** The first run of the new scene `dumps` ended 436 writes as `unknown`.
A node's `resend_from` counts the writes of one client id, and the TypeScript queue counts across ids. The two agree until the id first changes, and each earlier test restored only once.
By the same arithmetic, a client could have sent an applied write again. The client now adds its offset. The Go client counts by id.

## What changed in the check

We added three scenes, and did not extend the bank: a scene needs no model. A dump is restored in place beside the history, so the history needs no branch, only one commit that deletes the lost rows.

| before | now |
|---|---|
| `missing_id` was excused if the device had given the id up | It is also wrong if the insert survived, whatever the device says. In `dumps`, a restore without the ledger excuses it too. |
| The check applied again after any restore beside an apply, and then began the 60 s for recovery | It applies only if Postgres's history shows a lost apply. The 60 s include that, and only such a round excuses a closed table. |
| Any lossy restore excused any number of rewinds | A device's count of rewinds is at most the number of restores that lost a version of that device. |
| A failover to an asynchronous standby could take back a commit that was shown | Only `failover_may_lose_writes` allows that. |
| The check moved the sequence on after every restore | It does so only in a round that also takes or damages a node's disk. |
| A refusal was dated by when it was shown (seed 350206) | A repeated refusal is dated by the device's last patch. |
| At the end, the rows of devices that had not converged were weighed | Such a device breaks `convergence`. The last wait is never skipped. |

We read the changes that came with the new designs. The judging of real ids is stricter than it was. The scene `words` had lost its read rule with a range of text, and has one again.
The lab's drop of a query's column now lists the table's columns first; the bank still drops columns of a table that has no list.

The pass has 30 runs, and takes up to eight at once, not four. Seven on 24 cores held at seed 370106. We have not timed the new pass.

## Every run

These ran one at a time on five cores, between `33f03799` and `5c846807`. `harness_loop_p99_ms` was under 100 in all.

| seed | run | states | faults | outcome |
|--:|---|--:|--:|---|
| 962001 | `tabs` | 1,981 | 43 | held |
| 962002 | `writes` | 3,829 | 7 | held |
| 962003 | `shapes` | 7,094 | 9 | held |
| 962004 | `words`, libc | 3,570 | 6 | held |
| 962005 | `feed` | 4,454 | 9 | held |
| 962006 | asynchronous failovers | 8,279 | 4 | held, also when judged again by the stricter rule |
| 962007 | `hostile` | 1,025 | 6 | held |
| 962011 | `dumps` | 1,041 | 4 | **`writes-wait`, `right-outcome`:** the bug above |
| 962011 | the same, with the fix | 986 | 4 | held |
| 962012 | `pending` | 1,021 | 5 | **`no-made-up-values`,** a mistake of the scene: the history's own insert trigger rightly made a constant default unknown |
| 962012 | the same, with no such trigger on that table | 955 | 5 | held |
| 962014 | `replicas` | 969 | 6 | held |
| 962015 | restores beside applies and dead nodes | 32,074 | 10 | held |
| 962016 | all kinds of restore | 59,606 | 10 | held, also by the stricter rule |
| 962017 | migrations and applies | 89,065 | 39 | held |
| 962020 | `dumps`, without event triggers | 1,087 | 4 | held |
| 962021 | lossy failovers, which took back 103 saved writes | 10,929 | 5 | held |
| 962022 | `words`, ICU | 3,457 | 6 | held |
| 962023 | `tabs`, with `rejected-shown` | 2,025 | 40 | held |
| 962027 | `dumps` | 1,118 | 4 | held |
| 962018 | synchronous failovers, TLS | 69,851 | 20 | held |
| 962024 | `columns` | 296 | 9 | held |
| 962028 | `dumps` for 20 s, at `5c846807` | 561 | 2 | held |

The nine new plants were each caught by their verdict, at the seeds 962101 to 962109. The first form of `kept-queue` never ended, and was replaced.
`early-resume` also broke `convergence` by a wait of its own, which we then took out without running the plant again. `wide-closure` is still caught (962111). The other older plants were not run.

At seed 962110, a copy of the check cut all clients off for good. Our first repair still blamed `only-needed-rows` 12 times, by a second count of rows. With that mended too, only `convergence` broke.

## Not judged

Mutators during the restore of a dump, a restore into an empty database, `levada resume --migrated`, storage that cannot even delete, and the Go client have only their tests.
