# TP8. An id was given on both sides of a fork

**Found by.** An independent tester of restores.

**How it showed.** The operator went back to a former primary, which had rows that its standby never got. A queued edit of a row from the promoted standby overwrote one of them.

**Cause.** `levada resume` trusted every id that the database had.

**Fix.** That command ends the last run first, so only the ids that had been delivered count as shared.

**Tests.** `TestAQueuedWriteReachesNoRowOfTheOtherSideOfAFork`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).

**What is left.** If the promoted standby was not awaited, the former primary may have delivered ids that the standby gave again. `TestAQueuedWriteReachesNoRowThatAStandbyWasNotAwaitedFor` shows it, and is expected to fail.

The former primary cannot tell such a fork from a restore of its own files, after which every id that it delivered is good. So it could only refuse all queued writes by id, in both cases.
Only the promoted standby knows the shared ids. A fix would have the nodes' folders or the write's basis carry them back, which was not built.
