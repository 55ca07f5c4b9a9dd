# ADM3. A second restore gave out the very ids that it had lost

**Found by.** An independent tester of restores.

**How it showed.** After one restore, an invoice got the id 1,000,002. The same backup was restored again, and so did another invoice.

**Cause.** The margin was added to the restored value, and the restore had undone the earlier skip.

**Fix.** Each skip is recorded with where it ended, and the nodes keep a copy. `levada resume` hears from one, and skips from the furthest end ([3301](../3301-resume-asks-what-it-cannot-know.md)).

**Tests.** `TestASecondRestoreOfOneBackupGivesNoLostIDAgain`, `TestWritesWaitIfALaterNodeKnowsOfASkipThatARestoreHasUndone`, `TestASequenceThatHasGoneBackIsMovedFromTheLastSkip`.

**What failed.** After a restore of files a node can speak while the command is still skipping, and the command then cleared the wait that the node had asked for. The seeded test met that on busy cores. A skip now records how many earlier ones it knew.

**Cost.** The command waits 10 s if no node runs, and must be run again if a later node knows of an undone skip. It cannot hold back the app's own inserts meanwhile, and says so.
