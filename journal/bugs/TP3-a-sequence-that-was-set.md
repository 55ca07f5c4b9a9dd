# TP3. A sequence that had just been set kept no id

**Found by.** An independent tester of restores.

**How it showed.** After `setval(…, max + 1, false)`, a backup and a restore, every queued edit of the table was rejected.

**Cause.** `pg_sequence_last_value` is null then, and that was taken for the sequence's start.

**Fix.** The backup has a record of its ids. `levada.drawn` reads such a sequence itself.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
