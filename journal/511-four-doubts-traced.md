# Four doubts, traced

Earlier entries left four things unexplained, and any of them could have been a wrong answer. Two were bugs that a user could have met, one was a bug in how seeds replay, and one was an ordinary miss under another name.
None was a wrong row. For the first two below, the original runs were not kept, so what we have is a cause that gives the same symptom, and no proof that it was the cause that day.

## The migration test that hung after VACUUM FULL

`TestEveryMigrationIsFollowedWithinTheEpoch` [once gave up](460-streamed-before-it-is-seen.md) after a minute, and we suspected the tailer. The tailer was fine. The test compares what it has followed with a fresh copy, and the copy was at fault.

A copy read the schema, and then made a temporary slot, which waits for every transaction that is open anywhere in the server. `VACUUM FULL` fires no event trigger, so the tailer notes it at its next look at the catalog, up to 5 s later.
If that note came during the wait, the copy found its schema out of date and failed, to be tried again. Beside a transaction that stayed open for a minute, the one try used up all of the test's patience.

Our earlier guess, the look at the catalog, was half of it. Hundreds of runs aimed at that did not fail, because none had the long transaction too. With one held open for 62 s, the test fails at that very step with the same message, and passes with the fix:
the schema is now read after the slot has waited (`4079677`). For a user, a node's first copy beside a long transaction could have had to wait twice. `TestACopyOutlastsANoteThatComesWhileItWaitsForATransaction` covers it.

## The client that stopped without a column

In one soak run of `migrate+cut-node+kill-tailer`, a client left without a column that others had got over 5 s before. We feared a group that had been left on an old schema for good.

We ran that fault again on the soak's build, `0b7c689`, with its seven seeds. The miss came in four of the seven runs, so it was never rare; a run's summary shows only its commonest events. We then made the lab say where each such client stood, timed a cut
to begin while a migration was hiding a column, and replaced clients faster. Two runs gave 35 of these misses and no violation.

| clients | where they stood when they left |
|--:|---|
| 29 | Their replica was still before the commit that brought the column back. 23 were on the node that had been cut off from the log. The other 6 shared one other node, in a run whose last cut we did not match to an address. |
| 6 | They were on the node that had been cut off, just past that commit, and within 100 KB of WAL of each other. That fits the moment after the node caught up, when a group [stays on its old schema](220-migrations-through-the-log.md) until its next views are open. |

So this is the miss "an update never arrived because the client stopped while behind", which the same soak counted 1,456 times. The lab counts the 5 s from when *another* client got the column, so a client of a node that is cut off for 9 s is overdue.
We changed nothing for it. Since `1f84203`, a node that is cut off from the log hands its clients over.

## The simulation batch whose digest differed

One of five runs of 10,000 seeds [had another digest](470-a-fifth-reading.md), and we guessed at a collision of the hashes that each process keys anew. We ran those seeds on that build, `66cf9d2`, with a digest for each seed.

| guess | experiment | seeds that differed |
|---|---|--:|
| a collision | hashes cut from 32 bits to 20, which makes one 4,096 times likelier | 0 |
| the order of Go's maps | a runtime that starts every iteration at one fixed place | 1 |
| the copy's background rewrite | never run | 1 |
| the copy's background flush | every 2 ms instead of every 20 s | 1 |

For a moment each of the last three looked like the cause. But it was always seed 20,087,867, and that seed has two digests with no change at all: of 30 processes, 21 gave one and 9 the other. Within a process it never varies.

The cause was the hashes' *order*, not a collision. The router sorts a tick's changes by their keyed hash to gather them, and a list that was hit under two hashes got its changes in that order. The rows end up the same either way, but the work does not,
and in this seed the view was opened again under one order and not under the other. Ties are now broken by the change's place in the commit, and 60 of 60 processes agree (`b875441`). That router has since been replaced. Its successor keys no hash by the process, and at `9accaf3` three processes gave one digest for 3,000 new seeds. No test guards this, since it showed in one seed of 10,000, and only between processes.

**The rule for any later router:** a keyed hash may decide where something is found, and never in what order work is done.

## The write that names a new column after a failover

This one came from reading, and was real. Before a node rejects a write for an unknown column, it waits until it has passed Postgres's present position, so that it has heard of every migration. After a failover that lost commits, the node's version is from the lost history and can be
beyond all that the new primary has. It took itself for caught up, and rejected a valid write for good.

The node now also needs its version to come from [the present run of Postgres](510-resuming-by-content.md) (`4482216`). Without that check, `TestAWriteMayNameAColumnThatWasAddedAfterAFailoverLostCommits` fails with `bad_write`.
