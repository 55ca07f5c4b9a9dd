# RVD2. A damaged log brought back a rejected write

**Found by.** An independent tester of the fixes to writes.

**How it showed.** After a kill and one changed bit in SQLite's log, a write that had been rejected was pending and shown again, until the device was online.

**Cause.** The [twin](../3161-a-twin-for-the-queue.md) won only if it had seen more writes added. It tied when the log had lost only an outcome.

**Fix.** Every commit that changes the pending or kept writes counts.

**Tests.** `TestAWriteThatHasLeftTheQueueDoesNotReturnWithADamagedLog`.

**Cost.** Such a commit is flushed in the background too, so that a power cut seldom leaves the twin ahead.
