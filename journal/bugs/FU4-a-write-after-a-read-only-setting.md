# FU4. A write after a read-only setting held up the queue

**Found by.** An independent tester of the fixes, as a gap in that of OR1.

**How it showed.** A mutator ran `SET LOCAL transaction_read_only = on` and then an insert. It was still pending after 130 s.

**Cause.** The app's own statement failed with 25006, which counted as a passing error.

**Fix.** The error names the routine that raised it. `PreventCommandIfReadOnly` speaks of this very transaction, in which the claim has written, so only the mutator can have set that mode. The write is rejected.

**Turned down.** Rejecting every 25006 after the claim. A foreign table's server gives the same code during its failover, through another routine, and that write must wait.

**Tests.** Two in packages/server/test/settings.test.ts, of which one has a real foreign server.

**Cost.** None. A database that is read-only fails at the claim, and the write still waits.
