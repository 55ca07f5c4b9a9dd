# RWC6. A restart that loses the slot and the log stops all writes

This bug is open.

**Found by.** An independent tester of restores.

**How it showed.** Postgres restarted without its slot, and the log was empty. No commit was lost, and yet writes waited for `levada resume`.

**Cause.** A base backup looks the same ([3300](../3300-writes-wait-after-lost-commits.md)).

**What failed.** We let a node's copy end the wait, and that gave a lost id again ([RWE5](RWE5-an-old-copy-let-writes-in.md)).

**Tests.** `TestARestartWithoutTheSlotAndTheLogStopsNoWrite`, which is expected to fail.
