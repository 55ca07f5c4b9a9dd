# O300. A crash soon after an apply let a restore bring back the earlier rules

**How it showed.** `levada apply` tightened a rule, and clients saw the effect. The nodes were killed five seconds later, and Postgres was restored from an earlier backup. A user then read 40 rows where the applied rule allows 10. Nothing was closed, and the status said that all was well.

**Found by.** A tester of the operator's tools.

**Cause.** A node tells that Postgres has gone back by the configuration in its copy's schema. That reached the disk only with the next flush, up to 20 s later. So the folder had the backup's configuration too.

**Fix.** When a transaction changes the configuration, the follower saves the copy at its end, before it passes that version on. A migration leaves the configuration alone, and saves no more than before. A second file with only the configuration would spare the flush, but would have to be kept in step with the copy through checkpoints, rollbacks and wipes.

A node that dies before it has served the new rules may still not know them. Its folder is then as one from before the apply.

**Test.** `TestANodeThatIsKilledSoonAfterAnApplyRemembersItsRules`.

**Cost.** At each apply that changes something, a node's commits wait for one flush of what has changed since the last. That was not measured.

**What is left.** If neither a folder nor the log knows the later rules, the backup's are in force again. `TestARestoreOfTheFoldersTooBringsBackNoRuleThatWasTightened` shows that, as a known bug: a user reads 100 rows where the applied rule allows 3.
