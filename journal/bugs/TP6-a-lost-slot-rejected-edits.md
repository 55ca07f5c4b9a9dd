# TP6. A slot that was lost across a restart had edits rejected

**Found by.** An independent tester of restores.

**How it showed.** No commit was lost. The app updated its newest rows before Levada was back, and queued edits of those were rejected.

**Cause.** Levada cannot tell that from a restore of files, and then went by `xmin`, as in [TP1](TP1-an-update-made-kept-rows-count-as-lost.md).

**Fix.** The database has a record of its ids.

**Tests.** `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
