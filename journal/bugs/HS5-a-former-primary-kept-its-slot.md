# HS5. A former primary kept its slot as a standby

**Found by.** An independent tester of the cluster.

**How it showed.** After a switchover and back on Postgres 17, the tailer took up the old slot, found no schema for it, and ended the epoch. Meanwhile that slot had kept WAL, and stopped slot synchronization.

**Cause.** Any failover slot counted as having followed the failover.

**Fix** (`whyLost`, `dropLeftSlots`). A slot that Postgres did not synchronize, or that is older than every schema on record, is a lost slot, so the epoch goes on. The tailer also drops such a slot on each standby in its URL.

**Tests.** `TestASlotFromBeforeTheOldestSchemaIsReplacedWithinItsEpoch` and `TestAFormerPrimaryLosesItsSlotOnceItIsAStandby`.

**Cost.** The slot's holder connects to each host of the URL every 5 s.

**What is left.** Levada cannot reach a standby that is not in its URL. The manual has that step, and `levada doctor` does not see the slot.
