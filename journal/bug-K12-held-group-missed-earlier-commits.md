# K12. A group that a migration held was not sent the commits from before it

**How it showed.** A client's socket was busy at a commit. A change of rules then held its group, and it got that commit only once its new views were ready.

**Cause.** A group that must move lets go of its views, and a patch can only be made from views.

**Fix.** Just before a migration's tick, each group with a patch due puts aside its views' rows at the latest version that all of them have reached (`hub/lastnews.go`). If the group then cannot advance, it is sent those, with the writes that they settle, under the schema that it has.

**Test.** `TestAHeldGroupGetsTheCommitsFromBeforeTheChangeOfRules`. In a quarter of the simulation's lagging cases, sockets stay busy across migrations, and `TestRandomLags` asserts that such patches are made.

**Cost.** One more pass over the groups at each migration.

**What remains.** A commit for which the group's views have not yet been repaired when the migration comes still waits for the move. So does the news of a group that is near a budget, or whose access has just changed.
So the bug is still among the known issues, and `TestAHeldGroupGetsACommitThatItsViewsHadYetToTakeIn` is expected to fail. A fix must keep the old views until they have reached the migration.
