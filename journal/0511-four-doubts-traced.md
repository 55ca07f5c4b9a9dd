# Four doubts, traced

Earlier entries left four things unexplained, and any of them could have been a wrong answer. Two were bugs that a user could have met, one was a bug in how seeds replay, and one was an ordinary miss under another name.
None was a wrong row. The logs of the first two were not kept. So each is proved by making it happen again on the old code, `18a7216` with [this patch](runs/doubts-18a7216.patch), and by showing that it does not happen without its cause.

## The migration test that hung after VACUUM FULL

`TestEveryMigrationIsFollowedWithinTheEpoch` [once gave up](0460-streamed-before-it-is-seen.md) after a minute, and we suspected the tailer. The tailer was fine. The test compares what it has followed with a fresh copy, and the copy was at fault.

A copy read the schema, and then made a temporary slot, which waits for every transaction that is open anywhere in the server. `VACUUM FULL` fires no event trigger, so the tailer notes it at its next look at the catalog, up to 5 s later.
If that note came during the wait, the copy found its schema out of date and failed, to be tried again. Beside a transaction that stayed open for a minute, the one try used up all of the test's patience.

Our earlier guess, the look at the catalog, was half of it. Hundreds of runs aimed at that did not fail, because none had the long transaction too. With one held open for 62 s, the test fails at that very step with the same message, and passes with the fix:
the schema is now read after the slot has waited (`4079677`). For a user, a node's first copy beside a long transaction could have had to wait twice. `TestACopyOutlastsANoteThatComesWhileItWaitsForATransaction` covers it: it fails on `18a7216`, and passes there with that fix alone.

**What held a transaction open for a minute?** No test did so on purpose. But the tests then dropped their databases while others ran, and `DROP DATABASE` has a transaction open while it waits for every backend to take a signal.
The same series of runs saw such a drop hang, and [mended that](0460-streamed-before-it-is-seen.md) in `68377ef`, nine minutes after this failure had been looked at, without connecting the two. That would also explain why the failure never came back.
So we had a real drop wait for a frozen backend for 62 s:

| code | the drop hangs after | outcome, in three runs each |
|---|---|---|
| `18a7216` | `VACUUM FULL` | fails: "gave up waiting until every migration has been followed", and the copy says that the tailer has yet to follow one |
| `18a7216` | `ALTER TABLE … ADD`, which the event trigger notes at once | passes |
| `18a7216` with `4079677` | `VACUUM FULL` | passes |

## The client that stopped without a column

In one soak run of `migrate+cut-node+kill-tailer`, a client left without a column that others had got over 5 s before. We feared a group that had been left on an old schema for good.

We ran that fault again on the soak's build, `0b7c689`, with its seven seeds. The miss came in four of the seven runs, so it was never rare; a run's summary shows only its commonest events. We then made the lab say where each such client stood, timed a cut
to begin while a migration was hiding a column, and replaced clients faster. Two runs gave 35 of these misses and no violation. The reports of these nine runs were not kept.

| clients | where they stood when they left |
|--:|---|
| 29 | Their replica was still before the commit that brought the column back. 23 were on the node that had been cut off from the log. The other 6 shared one other node, in a run whose last cut we did not match to an address. |
| 6 | They were on the node that had been cut off, just past that commit, and within 100 KB of WAL of each other. That fits the moment after the node caught up, when a group [stays on its old schema](0220-migrations-through-the-log.md) until its next views are open. |

So this is the miss "an update never arrived because the client stopped while behind", which the same soak counted 1,456 times. The lab counts the 5 s from when *another* client got the column, so a client of a node that is cut off for 9 s is overdue.
Since `1f84203`, a node that is cut off from the log hands its clients over.

**That left two holes.** Six clients had not been matched to a cut, and a client that has left cannot show that it would have got the column. So we ran the seven seeds on `18a7216` again, logged every cut with its address, and asked
ten times a second which clients *would* count as this miss if they left. Commit `ee4c080f` has the reports, as `docs/runs/column-SEED-18a7216.json`, and none has a violation.

| times that a client was overdue | where it stood | what became of it |
|--:|---|---|
| 519 | on a node that had been cut off since the column came back, and behind that commit | 518 had the column within 4 s of the cut's end. One left first, and was [counted as this very miss](runs/column-46104-18a7216.json). |
| 11 | one of the clients that misbehave on purpose, as by going offline or reading slowly | All got it, the last after 43 s. |
| 0 | a healthy client on any other node | |

So no group was left on an old schema. `TestAClientLacksAColumnOnlyWhileItsOnlyNodeIsCutOff` now has both halves: a client with other addresses gets the column during the cut, and one without gets it afterwards.
[The same seed on the new code](runs/column-46104-11d100f.json) had no such miss.

**A wrong first try found a second cause.** Our first three runs, which we cut short, called 1,891 clients of healthy nodes overdue. Those clients were *ahead* of the lab's own slot, which had yet to hear that a further migration had hidden the column again.
The real audit had the same gap, for a client that had never had the column and left in that second. It now waits for the slot (`523e8c7`), and `TestAClientThatIsAheadOfTheLabsSlotIsJudgedOnceThatHasCaughtUp` fails without that.

## The simulation batch whose digest differed

One of five runs of 10,000 seeds [had another digest](0470-a-fifth-reading.md), and we guessed at a collision of the hashes that each process keys anew. We ran those seeds on that build, `66cf9d2`, with a digest for each seed.

| guess | experiment | seeds that differed |
|---|---|--:|
| a collision | hashes cut from 32 bits to 20, which makes one 4,096 times likelier | 0 |
| the order of Go's maps | a runtime that starts every iteration at one fixed place | 1 |
| the copy's background rewrite | never run | 1 |
| the copy's background flush | every 2 ms instead of every 20 s | 1 |

For a moment each of the last three looked like the cause. But it was always seed 20,087,867, and that seed has two digests with no change at all: of 30 processes, 21 gave one and 9 the other. Within a process it never varies.

The cause was the hashes' *order*, not a collision. The router sorts a tick's changes by their keyed hash to gather them, and a list that was hit under two hashes got its changes in that order. The rows end up the same either way, but the work does not,
and in this seed the view was opened again under one order and not under the other. Ties are now broken by the change's place in the commit, and 60 of 60 processes agree (`b875441`). That router has since been replaced. Its successor keys no hash by the process, and at `9accaf3` three processes gave one digest for 3,000 new seeds. `TestSeedsReplayExactlyInAnotherProcess` now compares two processes' digests and counts for each of 100 seeds. That is too few for a bug as rare as this one, so run it with `-seeds 60000`, which makes 10,000, after a change to the core. On 10,000 new seeds, shortly before `5438feb`, no two differed.

**The rule for any later router:** a keyed hash may decide where something is found, and never in what order work is done.

## The write that names a new column after a failover

This one came from reading, and was real. Before a node rejects a write for an unknown column, it waits until it has passed Postgres's present position, so that it has heard of every migration. After a failover that lost commits, the node's version is from the lost history and can be
beyond all that the new primary has. It took itself for caught up, and rejected a valid write for good.

The node now also needs its version to come from [the present run of Postgres](0510-resuming-by-content.md) (`4482216`). Without that check, `TestAWriteMayNameAColumnThatWasAddedAfterAFailoverLostCommits` fails with `bad_write`.
