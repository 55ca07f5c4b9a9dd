# Attacks that once worked

Each of these was run against an earlier build, and did its harm. Each is now a test. The figures were recorded in `4aedc81`, `93ddf51` and `5ff01a6`, and the 33 sockets in `f10df2d`.

| attack | what happens now | test |
|---|---|---|
| One write of 81 KB, a `jsonb` that prints as over 1 GB, stopped sync for everybody. | The write is rejected. If your backend stores such a value, [only its column is hidden](../spec/postgres.md#values-that-are-too-long). | `TestAClientCannotWriteAValueThatExpands`, `TestEveryWayToSpellAnExponentIsCounted`, `TestAValueThatIsTooLongHidesOnlyItsColumnUntilItIsMended`, `TestARowThatIsTooLongIsNamedAndAwaited` |
| Rejected writes made 1.9 GB of WAL in 47 s. | Their rejections make 4 MB. What a write did before it was rejected is [not bounded so](../docs/security.md#what-an-attacker-can-still-do). | `TestAUserWhoseWritesAreAllRejectedLogsLittle`, `TestTheLedgerForgetsAUsersOldestClientsFirst` |
| Refusals spelled out another tenant's reset token in 9 s. | Those queries are not declared, and no budget counts a hidden row. | `TestAUserCannotOpenAQueryThatIsBuiltToGuess`, `TestARefusalDoesNotTellAHiddenValue`, `TestDoctorNamesTheDeclarationsThatProbeASensitiveColumn` |
| A user set their own `is_admin` and role, changed a colleague's `author`, took the next `serial` id, deleted audit rows by a cascade, and reset a column by deleting a row. | All are rejected. A rule must [name the columns](../docs/permissions.md#lists-of-columns) that a client may set. | `TestARuleThatDoesNotNameItsColumnsIsRefused`, `TestADeleteResetsNothingThatItsUserGainsBy`, `TestTheWriteRuleGrantsOnlyListedColumnsAndHarmlessDeletes`, `TestAUserCannotWriteWhatARuleOrAKeyDependsOn`, `TestDoctorWarnsOfLooseWriteRules`, `TestAMissingOrMistypedClaimGrantsNothingAndIsReported` |
| `/explain` gave away any value with no credentials, the secret `"a"` was accepted, and a URL's password was logged. | The admin port needs a token, and a node refuses weak secrets. | `TestTheAdminPortGivesOnlyMetricsWithoutItsToken`, `TestWeakSecretsAreRefusedOutsideDevelopment`, `TestNoCredentialOfAURLIsLoggedOrShown`, `TestOnlyGoodTokensPass` |
| The event trigger made any DDL take 47 ms, and a primary key could not be swapped. | Unrelated DDL takes about 1 ms, and the swap works. | `TestTheTriggersLookAtTheTablesThatADDLChangesAndAtNoOthers`, `TestAPrimaryKeyIsSwappedInOneTransaction` |
| A number of 120,000 digits in a query ran for 18 s. | The query is refused before it runs. | `TestALongNumberInADeclaredQueryIsRefusedUnrun`, `TestALongValueOfAnyTypeIsRefused` |
| In the examples, a member forged an issue's creator, and an agent moved into another tenant. | Both are rejected, since the rules do not list those columns. | `TestTallyboardsMembersCannotForgeAnIssue`, `TestQuaydesksAgentsCannotMoveToAnotherTenant` |
| Junk `Host` headers renamed a node. | A node's name is its `--advertise` or its own address. | `TestClientsCannotRenameANode` |
| `git add -A` staged a node's folder, with every synced row. | The folder ignores itself. | `TestGitIgnoresANodesFolder` |
| One write under one user's 40,000 searches stopped sync for 16 s. | Those views look at the commit in their own turn. | `TestOneCommitIsNotRoutedToEachOfAUsersViewsForEachOfItsChanges`, `TestAChangeDoesNotKeepPassingOverViewsThatHaveGone` |
| Patterns that nearly match a long title held every core for 3 s at a time. | A test pauses, even within one row. | `TestOneLongTestOfOneRowPauses` |
| Under `--any-query`, one hello stopped sync for over 30 s, and one long JSON list for 4 s. | The others wait for under 0.1 s. | `TestCountingAClientsRowsOwnsTheLockForASliceAtATime`, `TestARowWithAHugeListHasOneKey` |
| One user's unfinished hellos kept other clients from resuming by content. | Half of that memory is kept for users who hold little. | `TestAUserWhoNeverFinishesItsMessagesLeavesMemoryForThoseOfOthers` |
| Made-up replicas, and views that were part way through, each took over 2 GB that no limit counted. | Both are counted. | `TestAReplicasContentCountsUntilItsFirstPatchOrItsEnd`, `TestViewsThatArePartWayThroughCountAgainstTheNodesMemory` |
| Short updates of long rows made every node copy 860 MB a second. | A user's rows count against a quota of 1 MiB a second. | `TestShortUpdatesOfLongRowsArePaced` |
| One account filled the memory for views with queries that were never answered, and kept out large hellos. | Each user has a bound on both, and users take turns at being read. | `TestAUserWhoseQueriesAreNeverAnsweredCannotFillTheNode`, `TestOneUserCannotKeepOutTheLargestHello` |
| 33 sockets that read nothing held every turn to load, and kept all other users from connecting. | A turn ends when its socket is what is waited for, and a user has at most four. | `TestBlockedSocketsKeepNoTurnToLoad`, `TestOneUserHasOnlyAFewTurnsAtOnce` |
| A migration renamed an excluded password hash, and every client was sent it. | It stays unsynced. | `TestAnExcludedColumnStaysUnsyncedWhenItIsRenamed` |
| A generated column gave away the hidden salary that it was computed from, and the bound on a write gave away a hidden text's exact length. | The column is hidden too, and lengths count in whole KiB. | `TestAColumnThatIsComputedFromAHiddenOneIsHiddenWithIt`, `TestTheBoundOnAWriteDoesNotTellTheLengthOfAHiddenValue` |
| One number with 16,383 decimals made everybody's `sum` cost 190 times as much, and one with 131,072 digits froze each device that compared it for 13 s. | The sum costs what it did, and the comparison takes milliseconds. | `TestOneLongNumericDoesNotAddToTheCostOfTheOthersInASum`, [`decode.test.ts`](../packages/client/test/decode.test.ts) |
| One user's long writes passed the limit of four at once, and took the connections for everybody's long or retried writes. | The limit holds for those too. | `TestAUserWithManySocketsLeavesRoomForOthersLongAndRetriedWrites` |

## What was left at `ee4c080f`

Two reviews by attack, of [the engine](0630-a-review-of-the-new-engine-by-attack.md) and of [the examples](0631-the-examples-attacked-afresh.md), and later attacks on our fixes, left these. Those with an ID are known issues, and those with neither an ID nor a figure come from reading the code.
The figures were recorded in `93ddf51` and `5ff01a6`, unless they name another commit.

- **Keep a right that is being revoked,** for one write that is under way, if your trigger lifts the ban, or updates it in a write that bans its own user. Row security allows the same.
- **Learn the values of hidden rows** in the columns that a declared query filters or sorts by: [by time](../docs/security.md#what-timing-can-tell) ([D4](../docs/known-issues.md)), or by filling its share of a quiet node's memory to the byte and seeing
  which guess is refused as `overloaded` ([T11](../docs/known-issues.md)).
- **Learn whether a unique value is taken,** or a foreign key's row exists, if it may write that table.
- **Test a guess at a hidden row by a write,** if your trigger raises an error, or changes that row, only for some of the row's values.
- **Reset a column that only your backend reads,** by deleting a row and inserting it again, where it may do both. The single `write` rule [guards](../docs/permissions.md#deletes) only the columns that rules read, and tables of users.
- **Delay everybody's commits for a moment.** Changes are copied and matched to views while all else waits. One account's largest writes held the others for [up to 0.15 s](0673-the-limits-outside-the-scheduler.md#one-that-came), and it must then wait for its quota.
  Each account has its own quota, so many accounts can do more. So can many rows with long JSON lists under `--any-query`. What your mutators write is not counted.
- **Slow everybody, with many accounts or connections.** With 200 to 300 attackers on a node of 3 cores, about [one wait in a hundred was over a second](0946-two-engines-on-eight-apps.md#under-attack), first loads took up to 4 s as the attack began, and single waits 14 s, at `7b3d5c4` ([K4](../docs/known-issues.md)).
  At first each attacking account looks like any user who arrives. TLS handshakes and hellos are not in the scheduler's queue. One address cannot take all handshakes, but hundreds can, and so can one behind the same TCP load balancer
  as your clients. So limit connections for each address in front of Levada.
- **Fill the memory for views, with several accounts.** One may take four times `budget.user_mib`, which is 512 MiB by default. When it is full, those who hold most lose queries.
  The process takes more than that setting: 660 MB for 256 MiB, under an attack from 200 accounts. Leave room for that.
  The keys that a resuming client's record has are not counted at all while it waits for its first patch.
- **Have slow readers disconnected, with many accounts.** Patches that wait to be read have a bound for the whole node. While many accounts fill it, an honest client with a large patch and a slow link can be closed, and tries again.
- **Keep very large messages out, with several accounts.** Four can keep the node from reading a hello of over 1 MiB, which is that of a replica of about 180,000 rows.
  One can make such a hello take twice as long. It takes over 60 accounts to keep out all messages of over 32 KiB.
- **Have a query refused for everybody who reads its rows.** A Tallyboard member wrote 70 comments and titles of 1 MB each, and a colleague's list of activity was then `over_budget`. Bound lengths with `CHECK`.
- **Make Postgres work for nothing.** A write that is rolled back counts against no quota of bytes, nor do the rows of a delete, a cascade or a trigger. One client's 200 short writes, each a delete that cascades
  to 5,000 rows and then a rejected operation, made 62 MB of WAL. Only the limits on writes a second and at once bound that.
- **Take an id that your backend will want,** if that comes from a sequence which is not the column's default. Your backend's insert then fails.
- **Learn a little about a hidden column:** that it has changed, what a `CHECK` constraint or a trigger makes of it, and, from 2 KiB, its length to within a factor of two. The last two need the right to [update the row](../spec/promises.md#what-is-not-promised), which tells as much of the values in a hidden row, from 64 bytes.
- **Slow its own account's other devices,** or the other signed-out clients at its address. They take turns with it, and it takes turns with the other attackers. So they can wait for many seconds, and have queries refused ([K4](../docs/known-issues.md)).
- **Make the node build indexes,** under `--any-query`, up to the disk that those may take.

## Attacks, and what checks them

| | tests, besides the lab's scenario `hostile` |
|---|---|
| forged, expired and wrongly signed tokens | `TestOnlyGoodTokensPass`, `TestATokenExpiresOnALiveSocketUnlessRefreshed` |
| another user's client id, which names its group, record and write ids | `TestAStolenClientIDYieldsNothing`, `TestHellosThatAreTurnedAway` |
| injection; a hidden row or column through any part of a query, a key list or an error; a write that moves a row out of its rule | `TestHiddenRowsChangeNothingThatAHostileClientHears`, `FuzzClient` |
| guessing through time and refusals | `TestHiddenValuesChangeNothing`, `TestARefusalDoesNotTellAHiddenValue`, `TestASecretColumnSteersNoQuery`; time is [still open](../docs/security.md#what-timing-can-tell), for columns that a declared query filters or sorts by |
| query bombs; floods of opens, writes and connections; sockets that never read | the tests of [promises](../spec/promises.md) 10 and 40; `TestSilentConnectionsCannotKeepClientsOut` |
| keeping newcomers waiting | `TestANewcomerWaitsBehindLittleOfWhatManyAttackersAsk`, `TestOfThoseInDebtOneWhoAsksForLittleFinishesFirst`, `TestUsersWhoCompileMuchDelayOnlyThemselves`, `TestAttackersWhoseSharesAddUpToTheWholeNodeStillGoLast` |
| escaping the bill | `TestHangingUpDoesNotSpareAUserTheBill`, `TestAUserStaysInDebtForAsLongAsItTakesMuch` |
| filling memory | `TestStrangersShareABoundedMemory`, `TestUsersWhoFillTheNodeLoseOnlyTheirOwnQueries`, `TestAFullNodeRefusesAndShedsAndThenRecovers` |
| decoders: protocol and tokens | `FuzzSession`, `FuzzMessage`, `FuzzPatch`, `FuzzVerify` |
| queries and writes | `FuzzCompile` (twice), `FuzzLiteral`, `TestABugOfTheCompilerCostsOneQuery` |
| log batches, records, checkpoints | `FuzzBatch`, `FuzzTransactions`, `FuzzSchema`; `FuzzDecode`; `FuzzRestore`, `FuzzOpen` |
