# FU4. A write after a read-only setting holds up the queue (open)

**Found by.** An independent tester of the fixes, as a gap in that of OR1.

**How it showed.** A mutator ran `SET LOCAL transaction_read_only = on` and then an insert. It was still pending after 130 s.

**Cause.** The app's own statement fails with 25006, which counts as a passing error.

**Weighed, and not built.** Rejecting every 25006 after the claim. A foreign table's server gives the same code during its failover, and that write must wait.

**Test.** packages/server/test/fu4.known.ts is expected to fail.
