# O160. A lone node's restart undid the apply that followed a restore

**How it showed.** A release dropped a `password` column, and the lone node was restarted with a file that no longer listed that table's columns. The backup was restored, and the operator applied the old file, as told. The node's next restart applied its own unchanged file, and every user was sent the passwords.

**Found by.** A tester of the fixes of [O140](O140-later-rules-over-a-backup.md) and [O147](O147-a-restart-opened-the-backups-rule.md).

**Cause.** The note of the node's last start went back with the backup, so the file seemed to have changed.

**Fix.** The note now has its time, and the node also keeps it in its folder, as `started`. The later of the two counts. To go by the folder alone would be wrong when two folders take turns: a return to the earlier release's folder and file must apply that file.

**Tests.** `TestALoneNodesRestartDoesNotUndoTheApplyAfterARestore` and `TestTheLaterNoteOfAStartCounts`.

**Cost.** One small write to Postgres and one to the folder at each start. A node whose folder is emptied or restored too has only the backup's note, and so applies its file.
