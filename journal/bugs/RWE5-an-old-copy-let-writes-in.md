# RWE5. A copy from before a backup let writes in

**Found by.** An independent tester of the last repairs.

**How it showed.** A base backup was restored, and the log was lost. A node that had been stopped before the backup came back. Writes ran without `levada resume`, and one got a lost row's id.

**Cause.** To fix [RWC6](RWC6-a-lost-slot-and-log-stop-writes.md), any copy that Postgres had in full ended the wait. An old copy says nothing of later commits.

**Fix.** Only `levada resume` ends it.

**Tests.** `TestACopyFromBeforeABaseBackupLetsNoWriteIn`.

**Cost.** RWC6 is open again.
