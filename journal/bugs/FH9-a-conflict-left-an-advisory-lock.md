# FH9. A conflict left an advisory lock on its connection

**Found by.** An independent tester of the fixes to writes.

**How it showed.** A mutator freed its lock of the session in `finally`. After a conflict the write was saved, and an idle connection kept the lock.

**Cause.** Postgres refused the unlock in the failed transaction, and a rollback frees no such lock.

**Fix.** If Postgres has refused any statement of the app's in that way, the connection's advisory locks are freed before it goes back to the pool.

**Test.** "nor does one whose unlock has followed a conflict" in packages/server/test/locks.test.ts.

**Cost.** One statement after such a run.
