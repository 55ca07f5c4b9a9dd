# 810. The checks, compared with what they once saw

**The problem.** `5ff01a6` removed seven tests, changed many others and the lab's checkers, and added skips. And an earlier review had listed ten checks that saw less than at `18a7216`.
Someone who wrote none of them compared each with its former version, and restored what was still missing.

**`5ff01a6` lost nothing that has no successor. Four of the ten checks were still loose, and are strict again. That work found three bugs:
[T10](bugs/T10-a-held-group-missed-a-new-row.md) and [T12](bugs/T12-a-node-that-reached-nothing-was-ready.md) are fixed, and [T11](bugs/T11-a-lack-of-memory-tells-of-a-hidden-row.md) is open.**

## `5ff01a6` against `b9051ec`

| removed | successor | verdict |
|---|---|---|
| `TestFilmsInHumanOrderWithJunctionsJSONAndIntervals` | the same, with `AndFamilies` in its name | Its body is unchanged. |
| `TestFloodsAreSlowedToTheirRates`, `TestMoreSocketsGiveAUserOnlySoMuchMoreRate` | `TestAFloodTakesATenthOfACoreWhateverItSendsAndOnHoweverManySockets`, `TestAFloodDelaysNeitherOtherUsersNorItsUsersQuietSocket` | Prices replaced the rates for each kind of message. Each kind is bounded from both sides, on 1 socket and on 16; pings on 1. |
| `TestUsersWhoWriteMuchShareOneRate` | `TestUsersWhoWriteMuchShareOneRateEqually` | Stricter: an exact count where there was a range. |
| `TestALongScanWithoutARivalIsReadAtMostTwice` | `TestALongScanWithoutARivalIsReadOnce` | Stricter: 5,997 reads for the same query, where 9,602 were allowed. |
| `TestMostRepairsOfAChangeThatHitsVeryManyViewsAreBulkWork` | `TestTheRepairsOfAChangeThatHitsVeryManyViewsAreBulkWork` | All those repairs are now bulk work, and the count is as exact. |
| `TestAnAbandonedHelloIsJudgedButLeavesTheLiveSocketAlone` | `TestADeposedTabsSocketIsJudgedBesideTheLeaders` | Stricter: every frame of that socket is judged. |

The other changes are renames, moves to a simulated clock, tighter bounds, or checks of new features. The checkers judge a table without families, and a write without temporary ids, as before.

**The skips are all in new tests.** Two tests of TLS skipped themselves whenever a socket did not take the direct path, which on Linux would be the fault itself. They now skip only on other systems.
`TestEveryRecordedState` runs only when asked. We ran it for 40 s at seed 1910, and it passed.

## The ten checks

[660](0660-checks-made-strict-again.md) had restored six: a regained cell, a deposed tab, the simulation's early drops and its `overloaded`, an overlapped restart, and a new index. We read those again.
The first two and the restart have tests that give them wrong histories, and the simulation's two have planted bugs.

| check | now | planted bug that it caught |
|---|---|---|
| The twins did not compare charged sizes, nor the puts and deletes of any step with a refusal. | They compare the bytes against the user's budget after each step. Puts and deletes are left out only for a commit with a refusal, whose order depends on time. | `budget-counts-how-a-query-is-split` |
| The lab accepted every `overloaded`. | It is needless unless its query was opened 30 s before, less a second, or the node says that memory ran out. A fault excuses nothing. The lab takes the node's word for its memory. | `query-is-put-off-by-an-idle-node` |
| The simulation allowed a node 200,000 steps without rest. | It allows 10,000. Of 18,000 cases, two took over 1,000 and none 1,250. | A group that queues itself in vain for 15,000 steps |
| A shown aggregate was never judged. | A complete answer without pending writes is compared with Postgres's, with the order of its groups. The TypeScript client's history test now opens aggregates. | A wrong average in the TypeScript client, and a wrong sum in the Go client |

Shown answers are sampled: of two short runs with a wrong Go client, one found it. A row of literals still cannot tell JSON's `null` from SQL's, nor show a column that a relation hides, since the app cannot either.

**Two false alarms.** The twins agreed on 11,000 seeds, and then differed at seed 7690304. A hidden row had made one step take longer, so a grace period ended in another step. Time is not promised to be equal.
If twins differ after their clocks have parted, both now run again with the quicker one held back, and must then agree.

A run of the films with TypeScript guests failed with 22 violations. The client adds `keep` to an update of a JSON column, and the checker took that for another write than the app's. It now passes over that field.

## Cost

Three of the old bounds were back already: 50 reads for a merged scan, one repair for a changed row's children, and no hit in vain from the first change on. A newcomer's wait behind attackers holds beside 10,000 other users again, and a rule that comes to
look at another column opens no view, where it opened one. A row of bursts is still bounded by three patches for each client. The rest are missed. We did no work on speed, and bounded each near its present figure.

| | at `18a7216` | now |
|---|---|---|
| The most work for one delete in a top 50 | 9 | 39, of which 8 are reads |
| The most work for a tick of three changes in a list of 15,000 | 20 | 239 |
| Reads of a long scan that the ids could also serve | 4,803 | 5,488 |
| Rows held by 100 users once their common view mentions thousands | 200 | 1,001 |
| One change beside hundreds of crafted queries | 150 lookups, and further queries were refused | 1,138 reads for 768 queries, and none is refused |
| Patches of a hot row that leave at once | all | 2,049 of 4,096 |
