# TP12. `levada resume` after a restore of files switched off the guard on lost ids

**Found by.** An independent tester of restores.

**How it showed.** The app inserted into restored files, and the operator resumed before the node started. A queued edit of a lost row overwrote the new one.

**Cause.** The command took the backup's run for a dump's, which has no end, and trusted the sequences as they stood.

**Fix.** If the ledger is the sealed one, the command first ends that run as a tailer would.

**Tests.** `TestResumeAfterARestoreOfFilesKeepsLostIDsInDoubt`.

**Cost.** See [1420](../1420-a-backup-knows-its-ids.md).
