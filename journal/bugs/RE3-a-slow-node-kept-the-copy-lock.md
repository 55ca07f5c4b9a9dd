# RE3. A slow node kept the copy lock

**Found by.** An independent tester of the core.

**How it showed.** After a failover, the node that won the repair's scan had 20 KB/s to Postgres. The clients of all nodes were 61 s behind after 60 s.

**Cause.** A node kept the lock for as long as it lived, whatever its scan did.

**Fix** (internal/pg/upstream/copylock.go). The lock exists to spare Postgres, so the holder asks Postgres each second what the scans are doing. If all are waiting for their client ten times in a row, it trades the lock for a second one, and another node may scan. First copies share that code.

**Tests.** `TestOneMoreNodeMayCopyBesideOneThatTakesNoRows`. In the tester's case, the healthy nodes' clients were current after 11.1 s.

**Cost.** If Postgres's own link is the narrow one, two nodes share it. There is only one second lock, so never more, and two slow nodes can still hold up a third.

**Turned down.** A limit on the wait. Every node would then scan a large database that is merely slow.
