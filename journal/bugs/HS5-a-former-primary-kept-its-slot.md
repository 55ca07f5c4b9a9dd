# HS5. A former primary kept its slot as a standby

**Found by.** An independent tester of the cluster.

**How it showed.** After a switchover and back on Postgres 17, the tailer took up the old slot, found no schema for it, and ended the epoch. Meanwhile that slot had kept WAL, and stopped slot synchronization.

**Cause.** Any failover slot counted as having followed the failover.

**Fix** (`whyLost`, `dropLeftSlots`). A slot that Postgres did not synchronize, or that is older than every schema on record, is a lost slot, so the epoch goes on. The tailer also drops such a slot on each standby in its URL.

**Tests.** `TestASlotFromBeforeTheOldestSchemaIsReplacedWithinItsEpoch` and `TestAFormerPrimaryLosesItsSlotOnceItIsAStandby`.

**Cost.** The slot's holder connects to each host of the URL every 5 s.

**A standby outside the URL** is found by its former address, or else reported ([2343](../2343-finding-a-former-primary.md)).

**What failed.** We tried to see the slot from the new primary, after a switchover by hand on Postgres 17. By default, `pg_stat_replication` and `pg_replication_slots` showed the same state and horizons with that slot and without it.
With `hot_standby_feedback`, the standby's physical slot had an old `catalog_xmin`, which went when the slot was dropped. But any logical slot on the standby shows so, also the app's own, and only a session on the standby can drop one.

The slot cannot be dropped beforehand: the old primary may have crashed, and a clean stop looks like a restart. A temporary slot would go by itself, but also at each restart of a tailer.
