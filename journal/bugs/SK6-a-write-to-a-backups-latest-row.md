# SK6. A write to one of a backup's latest rows is rejected (partly fixed)

**Found by.** `make check`, in both runs of seed 1700108 at `cf1a1f76`.

**How it showed.** After Postgres's files were put back amid other faults, three writes were rejected as `missing_id`, though their rows had survived.

**Cause.** The runs' histories show that clients had made those rows 261, 208 and 5 ms before the image was taken. For the first two, the tailer was losing its connections every second and reading the slot anew.
The backup's record of ids [follows the deliveries](../1420-a-backup-knows-its-ids.md), and any id above it counted as lost.

**It is no regression.** The record has worked so since `ad461ad1`, and the new test fails with the last release's rule. The two suspected commits change only the cuts of `levada resume`, of an installation and of devices without a line, and the runs had none of those after their start.
A run fails only if a queued write names a row of that short time, which is why one held at `f057d1b2`.

**Fix.** A tailer finds [the rows that are older than the backup's last client's write](../1740-old-rows-vouch-within-one-run.md), and those count as kept for a device that saw the same run of Postgres.

**Tests.** `TestAQueuedWriteReachesTheRowThatAClientMadeJustBeforeTheBackup`, and for the opposite `TestOldRowsVouchOnlyForIDsThatCannotHaveBeenGivenAgain`.

**What is left.** `TestAQueuedWriteReachesABackupsRowThatWasNotYetSynced` is expected to fail. There the app makes the row after all that Levada has witnessed, and updates it after the restore.
An app that made another row with that id after the restore would leave the same tables, so no look at them can tell.
The rows' age is also not used for a device that saw a later run, after `levada resume`, for a table that is locked when the tailer starts, for a computed key, for an id that is not first in a unique index, or for a row that the backup's last write made inside a savepoint.
