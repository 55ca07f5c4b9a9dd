# TD1. An advisory lock stayed on a pooled connection

**Found by.** An independent tester of clients and connectors.

**How it showed.** A mutator took an advisory lock of the session, and freed it in `finally`. After its first write an idle connection held the lock, and writes on other connections were rejected.

**Cause.** The fix of [WR5](WR5-lock-after-the-snapshot.md) sent the locking statement, and then gave up the run. A rollback frees no such lock.

**Fix.** The run is given up before that statement is sent.

**Tests.** packages/server/test/locks.test.ts.

**Cost.** None.
