# SK6. A write to one of a backup's latest rows is rejected (open)

**Found by.** `make check`, in both runs of seed 1700108 at `cf1a1f76`.

**How it showed.** After Postgres's files were put back amid other faults, three writes were rejected as `missing_id`, though their rows had survived.

**Cause.** Not traced. Probably the backup's record of ids lacked those rows, since it has only what had been synced ([1420](../1420-a-backup-knows-its-ids.md)). One run of that seed held at `f057d1b2`, so a regression is not ruled out.

**Test.** `TestAQueuedWriteReachesABackupsRowThatWasNotYetSynced` is for that cause, and is expected to fail. No fix was tried.
