# GRD5. A node went on sending rows after the commit that had hidden them

**Found by.** An independent tester of guards.

**How it showed.** 10,000 rows of a loading query were moved to another team. The user was sent the patch of that commit, and ten seconds later 9,923 of those rows.

**Cause.** A load is a copy of its view's rows. It was cancelled only when the query got other views.

**Fix.** Before each patch, and whenever the view changes, the rows that have left or changed are withdrawn from the load. To begin the load again at each change would have cost its whole size for each commit.

**Tests.** `TestARowThatLeavesALoadIsWithdrawnBeforeItsCommitIsSent`, `TestALoadSendsNoRowThatHasBeenWithdrawn`.

**Cost.** A patch now waits for the repair of a loading query's view, as it does for a complete one's. It still does not wait for the link.
