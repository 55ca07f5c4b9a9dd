# FJ3. A client from before a restore waited for an absent standby

**Found by.** An independent tester of failovers. It was a regression of the fix of [N5](N5-a-former-primary-confirmed-a-write.md).

**How it showed.** Under `ANY 1 (a, b)` with b down, a device that was last online before a restore stayed `connecting`, while other clients synced. There had been no failover.

**Cause.** Every run of Postgres that `levada.cut` lacks was taken for a promoted standby's. But a restore takes runs out of that table.

**Fix** (`isForeign`). A client does not wait if it is from another epoch, and its line has an earlier cut than this database. A standby inherits the cuts, so no epoch that began on it has such a line.

**Tests.** `TestAClientFromBeforeARestoreDoesNotWaitForAnAbsentStandby`.

**Cost.** By reasoning, an old primary that begins a new epoch after the failover, as with `levada resume`, can take the new primary's clients back.

**What is left.** A client of an earlier release sends no line. Its run alone does not tell a restore from a failover, so it still waits.
