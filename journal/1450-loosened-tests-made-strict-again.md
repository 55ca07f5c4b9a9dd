# 1450. Loosened tests made strict again

**Problem.** An independent reader of our records found tests that had been changed, or given more cores, after they failed by chance. Several of those changes had stepped round a flaw in the product.

Compare each test with its text before the commit in the second column. The mends are in `01bec0ac` and `de1a6825`.

| test | loosened by | now | the product |
|---|---|---|---|
| `TestAnOverloadedNodeAsksAllItsClientsToMoveWithinTwoSeconds`, `TestSheddingAsksThatManyAndClosesNone`, `TestADrainGoesOnWhileClientsLeaveUntilItsTimeIsNearlyUp` | `40f3ce2c` | Reverted; 300 runs each. | [mended](bugs/N51-an-arriving-client-was-asked-late.md) |
| `TestRandomBulkJobs…`: one device must resume by its record | `a1b261a4` | One device again, with one chance, at a point where that is certain. | [right](bugs/N53-a-first-read-of-a-record-had-to-connect.md) |
| `TestResumeOnAnotherNodeWhateverBecameOfTheRecord` | `a1b261a4` | Reverted: a node's first read must succeed. | [mended](bugs/N53-a-first-read-of-a-record-had-to-connect.md) |
| `TestRandomBulkJobs…`: a random transaction must be staged | `7c028d2d` | Not restored, as nothing is staged [any more](1300-reading-only-committed-transactions.md). | |
| `TestAnOperatorSeesTheIndexesThatANodeHasBuilt` | `aafc98e8` | Reverted. | [mended](bugs/N57-an-index-was-ready-before-queries-had-it.md) |
| `verify`, in all tests of package upstream | `db830593` | Reverted. Only `TestAPartitionThatGoesIsPrunedAndHidesNothing` waits for the note, as its copy used to make it do. `TestAMigrationMayFollowATruncationThatIsNotYetNoted` has the other order. | right, but slow: N31 |
| `TestOnlyTheTriggersKeepCommitsBehindAMigrationThatStallsInItsCommit` | `ff0d2526` | The original raced between two orders. It keeps one, and `TestPollingKeepsCommitsBehindAStalledMigrationThatItHasSeenCommit` forces the other. | right |
| The lab's faults in turn | `b0f43ce0` | Reverted, but for [one narrow wait](bugs/N52-the-lab-lost-an-overlap-and-its-epochs.md). | right |
| The lab's new epochs | `541c7f23` | The fault `new-epoch`, in `TestTallyboardThroughANewEpoch` and the soak. | right |
| `TestATriggerThatTruncatesCannotMoveARowPastItsRule` | `32bdb7cb`, where it replaced `TestAWriteWhoseTriggerTruncatesWhatItsRuleIsReadingIsRejectedAtOnce` | It demands the code `constraint` and no retry, as that did, and also that nothing changed. | right |
| `TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable` | the fix of T33; the original is in `ba107268` | The commit must come before Postgres has run 1,000 statements of 4 ms, with no restart of the tailer. | right |
| `TestTheLagOfARepairIsNotUnfitness` | the fix of N18 | As `TestANodeThatLagsForARepairIsNotReadyButKeepsItsClients`, it demands that the node is not ready. | [mended](bugs/N18-a-late-repair-handed-clients-over.md) |

**A bound that load cannot break.** T33's 5 s would fail on a machine that stands still. A count of Postgres's own statements takes a little over 4 s on an idle machine, and stretches as Postgres is starved.

## Tests that changed for other reasons

- [A drain now waits](bugs/D15-a-drain-gave-up-after-five-seconds.md) for a client that cannot move. Two tests of resumes stop nodes beside such a client, and now give `--drain=6s`, which keeps their 5 s. Both passed without it, in up to 255 s.
- The follower's `awaitCount` gives up after two minutes without a new piece, and no longer after two minutes in all ([N56](bugs/N56-tests-that-a-slow-machine-can-fail.md)).
