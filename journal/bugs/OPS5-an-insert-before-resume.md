# OPS5. After a restore of files, a client's insert took a lost row's id

**Found by.** An independent tester of the operator's tools.

**How it showed.** Postgres's files were restored by the manual. An open page inserted a row seconds later, before `levada resume`, and got the id of a lost one.

**Cause.** Such a restore replaces no object, so the seal held. The nodes took a new copy and went on writing.

**Fix.** The tailer and each node tell Postgres the last commit that they know to be delivered, before a new epoch. If it lacks that, all writes wait for `levada resume` ([3300](../3300-writes-wait-after-lost-commits.md)).

**What stays.** One snapshot of the disks of Postgres and of every node leaves no sign of a loss, so writes do not wait. `TestAnInsertTakesNoLostIDAfterOneSnapshotOfEveryDisk` shows that, and is expected to fail.

**Tests.** `TestAnInsertBetweenARestoreOfFilesAndResumeTakesNoLostID`, `TestWritesWaitAfterABaseBackupThatNoNodeHasOutlived`, `TestNoIDIsGivenTwiceThroughRandomRestoresAndCrashes`.

**Cost.** A failover that loses changes now stops writes until a person or a script resumes.
