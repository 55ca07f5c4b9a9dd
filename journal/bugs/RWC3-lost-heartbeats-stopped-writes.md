# RWC3. A failover that lost only heartbeats stopped all writes

**Found by.** An independent tester of restores.

**How it showed.** A standby was cut off while nobody wrote. The tailer restarted, and then the standby was promoted. It had every row, and yet writes waited for `levada resume`.

**Cause.** A new tailer knew no last change, and took its first heartbeat for one ([3300](../3300-writes-wait-after-lost-commits.md)).

**Fix.** It takes the last change over from the log's last delivery.

**Tests.** `TestAFailoverThatLosesOnlyHeartbeatsStopsNoWriteThoughTheTailerHasRestarted`.

**Cost.** None.
