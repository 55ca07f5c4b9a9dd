# FJ3. A client from before a restore waited for an absent standby

Ended by [2001](../2001-a-folder-that-knows-later-rules.md).

**Found by.** An independent tester of failovers. It was a regression of the fix of [N5](N5-a-former-primary-confirmed-a-write.md).

**How it showed.** Under `ANY 1 (a, b)` with b down, a device that was last online before a restore stayed `connecting`, while other clients synced. There had been no failover.

**Cause.** Every run of Postgres that `levada.cut` lacks was taken for a promoted standby's. But a restore takes runs out of that table.

**Fix** (`isForeign`). A client does not wait if it is from another epoch, and its line has an earlier cut than this database. A standby inherits the cuts, so no epoch that began on it has such a line.

**Tests.** `TestAClientFromBeforeARestoreDoesNotWaitForAnAbsentStandby`.

**The fix's own bug.** `levada resume` adds a cut and begins an epoch, also on an old primary. That then took the new primary's clients back: on the real programs, a saved row left a query and the next write was saved on the old primary.
Only a restart or a new ledger can take runs away. So the database now records its `Era`: the latest cut at the last of those, and the epochs since. A client counts as restored only if it is from before the era
(`TestAnEraOutlastsAnEpochButNotARestart`).

**A client of an earlier release** sends no line. Each node now keeps the line of each epoch and run that it has followed, and uses that in its place (`follow.Lines`).

**Cost.** One small file in the data folder. If restored files carry an epoch on for a moment before their loss shows, that epoch's clients can wait for an absent standby.
To restore a dump on an old primary and resume there counts as the operator's choice of that server.

**What is left.** If no node remembers that line, the client's run alone does not tell a restore from a failover, so it still waits. Its hello is the same in both cases.
