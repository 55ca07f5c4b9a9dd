# TP11. A crash and a lost slot had the last second's edits rejected

**Found by.** An independent tester of restores.

**How it showed.** A Postgres backend crashed, and the slot was lost, while the node was down. Queued edits of the newest rows were rejected, though Postgres had them.

**Cause.** Only the marks, which come once a second, showed which rows had come through.

**Fix.** The database has a record of the ids that were delivered.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows` covers that record. The tester's script was run again.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
