# OPS6. After the usual change of a type, writes were saved in the retired column

**Found by.** An independent tester of the operator's procedures.

**How it showed.** `report` became `report_old`, and `report_new` became `report`. Every app read and wrote `report_old`, and its saved writes went when that was dropped.

**Cause.** The listed name stayed with the renamed column. So the new column was not synced, and only a synced column counted as taking a name.

**Fix.** Any column that takes a name counts. The name then waits for the operator, whose answer gives it to the column that has it ([3100](../3100-when-a-name-passes-on-ask.md)).

**Tests.** `TestTheMigrationsOfCommonToolsAskOnlyIfANameHasPassedOn`, `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`.

**Cost.** That release needs `--reassign`, and the column is away from the migration until it has been backfilled.
