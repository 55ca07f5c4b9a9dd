# CK10. A full device's write is applied again after a restore (open)

**Found by.** The fixer of [CK6](CK6-an-earlier-release-ignores-a-doubt.md), who looked for other ways to lose a doubt.

**How it showed.** A full device sent a write, which was committed, and the app closed before it heard. A dump without that table was restored. On the next start the write was applied again.

**Cause.** A client doubts only the writes that it has stored as sent. A full device sends without storing that, and relies on `levada.origin`, which the restore takes back.
A device that is restored from its own backup relies on the same table; that case was not run.

**Tests.** ck10.known.ts is expected to fail.

**What failed.** A record in large objects outlives the restore, but halves the rate of writes and makes ordinary restores fail ([1760](../1760-a-record-that-outlives-a-restore.md)). Without a new record, such a device cannot be told from one that was offline. To doubt every write from an earlier start would drop all offline writes to those tables, which is a far more common loss.
