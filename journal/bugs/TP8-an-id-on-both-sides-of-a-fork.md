# TP8. An id was given on both sides of a fork

**Found by.** An independent tester of restores.

**How it showed.** The operator went back to a former primary, which had rows that its standby never got. A queued edit of a row from the promoted standby overwrote one of them.

**Cause.** `levada resume` trusted every id that the database had.

**Fix.** That command ends the last run first, so only the ids that had been delivered count as shared.

**Tests.** `TestAQueuedWriteReachesNoRowOfTheOtherSideOfAFork`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).

**What is left.** If the promoted standby was not awaited, the former primary may have delivered ids that the standby gave again.
