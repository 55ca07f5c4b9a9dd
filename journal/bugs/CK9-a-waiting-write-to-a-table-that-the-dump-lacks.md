# CK9. A waiting write is dropped if it uses a table that the dump lacks (open)

**Found by.** A review of the limits. It is what remains of [CK3](CK3-a-dump-without-an-unsynced-table-drops-writes.md), and had wrongly been listed as a limit.

**How it showed.** An insert that was made during a restore ended as `unknown` and was not applied, since its trigger writes an audit table that the dump lacked. At `ba107268` it was saved, and one that had been committed was applied twice.

**Cause.** The restore destroys the only record that tells a write that waited from one that was committed and not reported. [CK7's fix](CK7-a-trigger-writes-twice-after-a-restore.md) extends this to the unsynced tables that row operations use.

**Tests.** `TestAWriteThatOnlyWaitedIsSavedToATableThatTheDumpLacks` is expected to fail.

**What failed.** To let such writes through applied others twice. [1570](../1570-at-most-once-before-every-waiting-write.md) weighs the proofs that a write only waited. A record that outlives the restore would be such a proof, but [the one that was tried](../1760-a-record-that-outlives-a-restore.md) makes ordinary restores fail.
