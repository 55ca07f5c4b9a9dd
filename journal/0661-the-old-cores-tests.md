# 661. What became of the old core's tests

**The problem.** The core was rewritten with its tests, and nobody had matched the old tests to the new. A behaviour could have lost its only test, or been lost itself, with nothing failing.

**How we matched them.** We listed every Go test function of `18a7216` whose name is gone, which is 57 of 631, and read each beside the present code. Tests that only moved to another file keep their names, and are not listed.
Where we found no heir, we ported the old test and ran it. Of the TypeScript tests, eleven titles are gone. Each is a reworded test of the same thing, but the bound on the client's size rose from 30 KB to 35.

**Seven behaviours had no test, and now have one. Three behaviours are gone.** None of the three was promised, and each costs only time.

## Behaviours that are gone

| old test | then | now |
|---|---|---|
| `TestAChangedRowReachesOnlyTheListsThatItsChildrenPutItIn` | A hundred lists of one project differed only in a subquery's value. A changed row's children were looked up once, and one list was repaired. | All hundred are repaired, at about two units of work each, also after 500 such changes. The behaviour and its test have since come back ([680](0680-changes-that-reach-a-view-in-vain.md)). |
| `TestAHeldGroupIsSentWhatCameBeforeTheMigration` | A group that a migration held was still sent the commits from before it. | It gets them with its first patch under the new schema: the new `TestAPausedGroupLosesNoCommitFromBeforeTheMigration`. |
| `TestAHeldGroupThatLacksACommitGoesFirst` | Of the held groups, those that a commit concerned moved first. | They move in the order of the queue. |

## Tests that were missing

| old test | new test |
|---|---|
| `TestAPausedGroupThatOpensAQueryGoesFirst` | the same name |
| `TestABusyNodeOpensFirstWhatGroupsAreHeldForAndNothingThatWasClosed` | `TestAGroupThatIsPausedForAViewWaitsBehindLittleOfWhatAnotherUserOpens`; its second half had `TestAClosedQueryThatNobodyHasAnsweredCostsNothingMore` |
| `TestWhereEveryUsersQueryIsCostlyNoneIsInDebt` | `TestWhereEveryUsersQueryIsCostlyNoneWaitsOnAnIdleCore` |
| `TestACommonViewThatStrangersKeepBusyIsGivenUp` | `TestStrangersWhoKeepACommonViewBusyCostItsUsersNothing`. The view is no longer given up, and each change costs one repair. |
| `TestRecipesChangeNoForm` | `TestWhatACompilerRemembersChangesNoForm` |

The other two new tests are in the first table.

## Tests that had an heir

| old test | heir |
|---|---|
| `TestClientMovesOnlyToAFresherNode` | `TestANodeIsUnfitWhileOnlyItIsInTrouble`, `TestAStallThatAllShareMakesNoNodeUnfitHoweverItEnds`; the node now decides ([550](0550-a-node-that-asks-how-the-others-are.md)) |
| `TestAFirstDialIsGivenUpForANodeThatAnswersSooner` | `TestASlowFirstDialRacesASecond` |
| `TestNewEpochMustReset` | `TestANewEpochKeepsNoRowByItsVersion` |
| `TestAnotherEpochIsResetOnlyOncePostgresAgrees` | `TestAnotherEpochIsResumedOnlyOncePostgresAgrees` |
| `TestSheddingHandsAwayThatMany` | `TestSheddingAsksThatManyAndClosesNone` |
| `TestHandOverInsideAWindowIsPartOfTheRecovery` | `TestALongOutageInsideAWindowIsPartOfTheRecovery` |
| `TestDevWatchAndToken`, `TestDevClusterLeavesNothingBehind` | `TestDemoWatchAndToken`, `TestDemoClusterLeavesNothingBehind` |
| `TestExactEqualityStillUsesIndexes` | `TestEqualityIgnoresTheCaseOfCitextAndUsesIndexes` |
| `TestABusyEngineSpreadsItsGroupsWithoutTheirNoticing` | `TestManyWorkersKeepEveryClientInStep` |
| `TestARunEndsOrBreaksWhileClientsComeGoAndMove` | `TestARunEndsOrBreaksWhileClientsComeAndGo` |
| `TestALoopThatIsBehindSaysSoAndStillOpensViews` | `TestANodeThatIsBehindSaysSoAndStillOpensViews` |
| `TestUsersWhoCompileMuchShareALittleOfACore`, `TestWhoeverOwesLeastCompilesFirst` | `TestUsersWhoCompileMuchDelayOnlyThemselves`, `TestADebtorWaitsBehindOthersButNotForEver` |
| `TestOneCompilesAtATimeAndOneWhoLeavesHoldsUpNobody` | `TestCancel`; any number may now compile at once |
| `TestUsersWhoHoldMuchShareOnePool` | `TestUsersWhoFillTheNodeLoseOnlyTheirOwnQueries` |
| `TestAUserWhoAsksForALargeViewAgainAndAgainIsPaced`, `TestALargeViewThatIsOpenGoesFirstToWhoeverOwesLeast` | `TestAUserWhoAsksForALargeViewAgainAndAgainGoesLast` |
| `TestAUserWhoAsksForVeryMuchStandsOutBeforeAnyOfItIsTried` | `TestAnOpenIsAnsweredWithinASecondFromTheStartOfAnAttack` |
| `TestOfThoseWhoStandOutOneWhoAsksForLittleGoesFirst` | `TestOfThoseInDebtOneWhoAsksForLittleFinishesFirst` |
| `TestNothingIsForgivenWhileAUserWaitsForMore` | `TestAUserStaysInDebtForAsLongAsItTakesMuch` |
| `TestOnAStrainedNodeAUserThatTakesMuchLosesItsCostlyQueries` | `TestAUserWhoseViewsOutrunTheNodeIsServedOrRefusedByTheDeadline` |
| `TestWhatAQueryCostsBesidesRowsIsBudgeted` | `TestWhatAQueryCostsBesidesRowsIsCharged` |
| `TestADebtorsGroupIsHeldOnlyForAWhile` | `TestAGroupIsPausedOnlyForAWhile` |
| `TestSearchingAndSortingHoldNoReadableRowThatTheyPassOver` | `TestSearchingAndSortingRetainNoRowThatTheyPassOver` |
| `TestAQueryThatIsClosedBeforeItsRefusalIsHeardIsDroppedOnTime` | `TestAQueryThatAMigrationBreaksLosesItsRowsThoughItsGroupIsPaused` |
| `TestAFrozenGroupCutsAGracePeriodShortRatherThanRefuse` | `TestAGroupCutsAGracePeriodShortRatherThanRefuse` |
| `TestAViewThatATickOverworksIsOpenedAfresh` | `TestABulkChangeCostsAListNoMoreThanReadingItAgain` |
| `TestANewSecretHoldsAGroupThatOpensAQueryOnItsTable` | `TestANewSecretAppliesToAGroupThatIsStillOnTheOldSchema` |
| `TestARunOfMigrationsLeavesFewEras` | `TestARunOfMigrationsLeavesFewSchemas` |
| `TestAChildNudgesTheViewsOfEachGenerationOfItsParent` | `TestAChildReachesTheViewsOfEachGenerationOfItsParent` |
| `TestAnOpeningFromBeforeANewTableDoesNotLookForItInThePast` | `TestAHydrationFromBeforeANewTableDoesNotLookForItInThePast` |
| `TestADebtorsGroupLeavesItsSchemaWithoutItsNextViews`, `TestAnyOtherGroupIsServedUntilItsEraEnds` | `TestAGroupLeavesItsSchemaWithoutItsNextViews` |
| `TestAGroupThatIsNeverScoutedForLeavesItsSchema` | `TestAGroupThatReadsNothingLeavesItsSchema` |
| `TestARowThatMentionsThousandsIsNotListed` | `TestACommonViewThatMentionsThousandsIsGivenUp` |
| `TestUsersWhoNeverMeetSoonStopOpeningCommonViews` | `TestUsersWhoNeverMeetKeepNoCommonViews` |
| `TestAListWithNoEqualityIsCommonToo` | `TestAListWithNoEqualityIsSharedToo` |
| `TestAnOpenerLearnsThatARouteIsNotWorthItsReads` | `TestFindingARouteTakesFewReadsOfALargeTable` |
| `TestADrivenListJoinsACrowdAndStillFollowsItsDriver` | `TestADrivenListHearsNothingPastItsEndAndStillFollowsItsDriver` |
| `TestALongScanWithoutARivalIsReadOnce` | `TestALongScanWithoutARivalIsReadAtMostTwice`, which allows twice the reads |
| `TestAMergedScanStopsLookingOnceTheOthersHaveFilledTheList` | `TestPlansAreNearlyAsGoodAsTheBest` judges plans in general ([602](0602-how-good-the-plans-are.md)); this case came back later ([681](0681-plans-that-go-by-progress.md)) |
| `TestACommonViewCostsTheSameWhateverAnUnreadableRowHas` | `TestHiddenValuesChangeNothing` compares what is sent. Equal cost is no longer promised ([536](0536-twin-databases.md)). |

## Tests of code that is gone

- The arena, now that the garbage collector has the rows: `TestCountsAgreeWithAMapAsTheyGrowAndShrink`, `TestAnIndexKeepsEveryValueOfAHash`, `TestBlocksNeverOverlapAndAreAllGivenBack` and
  `TestOneSizeAfterAnotherDoesNotMakeTheArenaGrow`. Reference counts are now tested by `TestASetIsLikeAMap`.
- The timing of loops, now that work is counted: `TestTimeSpentWaitingForACoreIsNotWork` and `TestALoopWhoseRoundsSpanReviewsIsSeenToBeBusy`.
