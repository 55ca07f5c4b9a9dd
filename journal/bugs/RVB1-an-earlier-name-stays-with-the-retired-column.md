# RVB1. After a rename, a change of type sent the oldest app's writes into the retired column

**Found by.** An independent tester of the rules for names.

**How it showed.** `title` had become `report`. A later release swapped a new column in, and reassigned `report`. An app that said `title` read and wrote `report_old`, which was then dropped.

**Cause.** Each name was treated alone, so `title` followed its column's number.

**Fix.** Each former name keeps the names that its column has had since. It waits while one of those has passed, and goes along when that is reassigned. A table's earlier names do the same.

**Tests.** `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`, `TestATablesEarlierNamesGoWithTheOneThatPassesOn`.

**What failed.** The random test had the same mistake in its model. We considered a question for each earlier name, but a no to one of them could not be given by any rename.
