# H62. A queued write reached the row that had been given a lost id

**Found by.** The journal admitted it, and an independent tester of the records reproduced it.

**How it showed.** Two nodes with empty folders started first after a restore. A new row got a lost row's id, and a queued edit overwrote it. An app that inserted first, a power cut of all nodes, and a sequence that cycles or that only a trigger uses had the same effect.

**Cause.** The write was safe only if some node remembered the id, and moved the sequence in time.

**Fix.** [A write carries its basis](../1320-a-write-carries-its-basis.md), and Postgres judges it without any node's memory.

**Tests.** `TestAWriteFromALostHistoryReachesOnlyTheRowsThatTheBackupHas`, `TestAQueuedWriteReachesTheLatestRowAfterPostgresHasRestarted`, and the last test of `lost.test.ts`.

**Cost.** See entry 1320.
