# 2541. No round waits for a large change

**The problem.** Hawserline's nightly job changes 14,000 rows. Clients that it did not touch waited a second and more. A private build logged each tick, the queue every 25 ms, and the price and the time of every slice.
With the commit in one tick, the engine took 630 ms after that tick had come, on three cores. In all that time it took only three further ticks, whose rounds lasted 179, 288 and 128 ms.

## Four causes

**A round waited for bulk work on purpose.** [1210](1210-a-tick-waits-for-the-last-ones-round.md) had a tick that covers much of Postgres's time wait for its bulk work, since a backlog has no bystanders. But the commits that queue behind a large one also cover half a second.
The rule is gone. A large tick now looks at the sizes of its commits. If most of its rows are of small ones, its work is ordinary, and so the round waits for it without a special case.

**Ordinary commits in the large one's tick counted as bulk work,** if they changed the same table. A view's list of changes now says whether it has any such commit.

**Prices were far too low for wide rows.** These are means of one run, in µs:

| work | price | time |
|---|--:|--:|
| a patch, Hawserline; Roarstand | 20; 12 | 18; 6 |
| compiling a client's new queries | 62 | 30 to 39 |
| repairing a chat's list of narrow rows | 6.5 | 18 |
| repairing a list with a test of jsonb | 118 | 410 |
| repairing a list with a count for each row | 7 | 68 |
| a slice of matching | 590 | 2,010 |

| option | |
|---|---|
| More terms, for a row's bytes and for each kind of test | It mends this app. The next has a collation or a pattern that costs more. |
| Charge the time itself | A user would pay for a pause of the process, and no test by counting would say anything about a real node. |
| **A meter for each plan,** which raises its prices by the ratio of recent times to recent prices | Chosen. A slice counts as at most four times what was expected. A ratio of up to two is left alone, so ordinary work costs what the simulation says. Prices rise at most eightfold, since all users of a plan share its meter. The simulation has no clock for it, and repeats exactly. |

**A backlog could fall due all at once.** It is spread out by the mean cost of its class, and over at most 3 s. One that is dearer or longer overtakes the clock, and then every later task waits for its end.
Bulk work that is due may now take half of the cores, by what it has cost, and the rest is spread out again. In `TestOrdinaryWorkDoesNotWaitForABacklogThatIsOverdue`, a task waits under 12 ms beside seconds of it.
We also thought of keeping bulk tasks out of the queue and admitting a few at a time. Those few could all be of users in debt, who would then stall the rest.

## Two more, found when those were gone

**Small repairs waited behind large ones.** A client that the job barely reached, or reached in vain, stood in one backlog with 2,600 repairs of the largest tenant, for 350 ms.
A repair now has one of three sizes, by its changes for each subscriber. Each size is spread out by itself, and the larger ones start later. In a test of 300 clients with 100 changed rows each, one with a single row had its patch after 106 others, and now after fewer than five.
We first went by the changes alone. That put the lists which 1,667 clients share at the very end.

**Only a count of rows chose the parallel path.** A batch of 500 rows whose route 1,000 views have was judged pair by pair, while everybody waited. Lowering the count from 1,024 would park views for ticks that take a millisecond.
So matching starts as before, and after about 20 ms the helpers take over the rest. In that example 36,000 of the 500,000 pairs are judged first.
Our first version of that lost changes: a view could get two lists for one tick, and kept only the first. We found it by reading, and the random cases had not. `TestAViewTakesInBothTablesOfATickThatIsMatchedInTwoGoes` has it.

## A round ends with a rest

A node that is a little over its limit takes ticks as fast as their rounds end, and so is never idle. Whatever is not due then gets nothing: bulk work, and for up to 11 s a user who had used idle time.
If such tasks wait, the next tick now waits for a quarter of the round's time more. Without that, the user of `TestAUserInDebtGoesOnWhileRoundsFillTheNode` has no answer to a query of one row.

A client that waits for bulk repairs also takes all of them out of the backlog at once. It used to be woken for each, which was 10,000 vain looks under the lock.

## What it gained

These are runs of Hawserline with 6,667 clients, each of about 40 s and two jobs. The lab had eight cores of a shared machine, of which the node had three. Waits are in ms, and no answer was wrong among the few that were compared with SQL.
The log and the copy became faster in the same hours ([2500](2500-a-large-commit-is-passed-on-as-it-comes.md)), so the rows do not part this work from theirs. Only the tests above show each change by itself.

| build | commit, p99 | the job's last client | a bystander |
|---|--:|--:|--:|
| before | 899 | 1,056 | 1,007 |
| … with the commit in one tick, and our logging | 1,024 | 1,511 | 1,196 |
| with the four causes mended, the faster copy, and our logging | 773 | 1,132 | 770 |
| … without the logging | 622 | 697 | 509 |
| with all of this entry, and the job applied while it arrives: three runs | 523; 596; 571 | 669; 702; 676 | 445; 517; 572 |
| … a fourth, while other tests filled the machine | 880 | 1,229 | 988 |

A bystander may wait for 250 ms beyond Postgres's decoding, which is about 160. That is missed by 35 to 160 ms.
**The bound of 250 ms for the p99 is missed too,** here and in Bulkhaven, which had 501 and 609. The job's own deliveries are over a hundredth of all, and its last tick reaches the engine some 290 ms after the commit.
The engine then needs about 300 ms of all three cores, for 10,000 repairs and as many patches. Roarstand had a p99 of 173 and a bystander of 214, and Grantham 75 and 33.
At three times one core's load, the p99 was 939 ms with no miss, where 1210 had 2 s.

## What is still open

**N35.** Views that lag stop at round ticks, and a rounder one can come just before the last of a client's views has reached the one before. We tried having a view also stop where others had, if that took it a third or a quarter of its way.
With 20 costly views, a patch then came after every pass through them, where one pass in three had had none. But the first wait grew from 5.1 s to 5.8, and over 3 to 60 views the longest wait was longer in five of 13 cases. It is not kept.

**N41.** Its 3,000 clients on one core had the job within 1.2 s, in two runs on a core that others shared. The bound is 1 s.

**K5.** A new read rule is still 2.9 s of work for 100,000 private views on one core ([1042](1042-what-a-migration-reads.md)). What has changed is that such a backlog no longer stalls other clients once it is 3 s old.
