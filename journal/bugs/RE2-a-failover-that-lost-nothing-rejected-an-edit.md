# RE2. A failover that lost nothing had a queued edit rejected

**Found by.** An independent tester of failovers.

**How it showed.** A client saved a row, and the primary died with the node. The awaited standby had the row and was promoted, and a node began with an empty folder. The queued edit of that row was rejected as `missing_id`.

**Cause.** The old run's cut lay at its last mark on the standby, and `levada.reached` lags a delivery by the standby's lag. Only a node's memory corrected that.

**Fix.** The cut now lies where the standby's replay ended (`levada.followed`). That needs a server that was running before one of that run's marks was made, and is on the very next timeline.
Otherwise it may have replayed an unseen run on restored files.

**Tests.** `TestAQueuedWriteReachesTheLatestRowOfAnAwaitedStandbyThoughNoNodeRemembersIt`.

**Cost.** Each mark has its time. If the promoted server restarts before any node has seen it, and every folder is lost too, that is [FB9](FB9-a-run-that-ended-unseen.md).
