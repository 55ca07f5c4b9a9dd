# TR6. After an earlier and then a later backup, a queued edit reached another row

**Found by.** An independent tester of the operator's tools.

**How it showed.** Files were restored, and the app inserted before the sequence was moved on. A device queued an edit of that row. A later backup was then restored, and the edit overwrote its row with the same id.

**Cause.** `levada.run_of` takes a run that the database lacks to have begun after this backup. The device's run had parted earlier.

**Open.** No fix was built, for lack of time. `TestAQueuedWriteReachesNoRowOfALaterBackup` shows the bug, and is expected to fail.

**Why Postgres alone cannot judge it.** Take a later backup, restart Postgres, let a device see that backup's row and queue an edit, and restore the backup. That edit is good.
The restored database is the same as in this bug, and the write's basis names an unknown run that began after the backup in both. So a fix needs more in the basis, or a node's memory.

**What a fix needs.** The later backup knows nothing of the other run, and a version does not show where that run parted. Each node could keep the `levada.kept` ids of the cut before each run, and hand them down to a database that lacks that run.
`levada.cuts_since` would return them as one more cut. That would cover [TP8](TP8-an-id-on-both-sides-of-a-fork.md) too, but not computed keys or empty folders.
