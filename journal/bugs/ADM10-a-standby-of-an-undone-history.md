# ADM10. A standby that had run on through a restore passed for caught up

**Found by.** An independent tester of restores.

**How it showed.** The primary's disk was put back while its standby ran. Writes were reported saved at once, and a failover to that standby lost them.

**Cause.** The standby reconnects on the same timeline, and reports its old position, which was past the primary's end. Levada clipped that to the end.

**Fix.** After a restore, and whenever it is past the end, a standby counts as away until its replay position has moved. A synchronous one is then awaited by position too, since Postgres takes its word. To check only for a position past the end was not enough: once the primary has passed it, the standby still flushes new WAL each time that it reconnects.

**What failed.** We first doubted every replica that came after a restore. A tester's new delayed replica then stopped sync for its whole delay.

**Tests.** `TestAStandbyOfAnUndoneHistoryVouchesForNoWrite`.

**Cost.** After a restore or a promotion, a standby needs two looks before it counts, and one whose replay is paused holds up commits. A role without `pg_monitor` sees no replay, and so notices only a position past the end.
