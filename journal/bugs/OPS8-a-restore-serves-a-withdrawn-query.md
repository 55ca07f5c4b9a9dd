# OPS8. A restore served a withdrawn query again, and ended a kept one

**Found by.** An independent tester of the operator's tools.

**How it showed.** After the backup, one query was withdrawn and another kept until 2099. After the restore the first was served for 90 days, and the second was refused.

**Cause.** The list of kept queries goes back with the database, and `levada resume` kept whatever the backup had and its file lacked.

**Fix.** After a restore it withdraws all of those unless it is given the flags of `apply`. A node then puts back the list that it last followed ([3301](../3301-resume-asks-what-it-cannot-know.md)).

**Tests.** `TestARestoreChangesNoDecisionToKeepOrWithdrawAQuery`, `TestRestoredFilesServeNoKeptQueryThatWasWithdrawnSince`.

**Cost.** If no folder survives, older apps lose their kept queries unless `--keep-until` is given. If only a folder that missed a withdrawal survives, its list counts.
