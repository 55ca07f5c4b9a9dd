# K12. A group that a migration held was not sent the commits from before it

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** A client's socket was busy at a commit, or its view had yet to be repaired. A change of rules then held its group, and it got that commit only once its new views were ready.

**Cause.** A group that must move lets go of its views, and a patch can only be made from views.

**Fix.** Just before a migration's tick, each group with news puts aside its views' rows at the latest version that all of them have reached (`hub/lastnews.go`). Before it moves, it waits for its views to reach the last commit before the migration,
has the budgets checked there, and puts those rows aside instead. If the group then cannot advance, it is sent them, with the writes that they settle, under the schema that it has.

The move waits for a second at most. A view that takes longer has made that commit late by itself, and the group's other views keep their earlier results no longer. A commit that changes the user's own access needs new views in any case, so it comes with those.

**Tests.** `TestAPausedGroupGetsTheCommitsFromBeforeTheChangeOfRules`, `TestAPausedGroupGetsACommitThoughItsViewsWereBehind` and `TestAGroupMovesThoughItsOldViewNeverCatchesUp`.
In a quarter of the simulation's lagging cases, sockets stay busy across migrations, and `TestRandomLags` asserts that such patches are made.

**Cost.** One more pass over the groups at each migration. A group whose views are behind moves up to a second later.

**The attack on the fix.** After [T10](T10-a-held-group-missed-a-new-row.md), 48,000 further lagging cases and 25,000 of other kinds had no wrong answer. One had a needless refusal with another cause ([E41](E41-a-query-opened-inside-a-transaction-was-refused.md)).
