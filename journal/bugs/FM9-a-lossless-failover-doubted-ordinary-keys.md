# FM9. A failover that lost nothing had ordinary keys doubted

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** The only node was killed during a failover to a synchronous standby. Queued writes to a table with an `updated_at` trigger were rejected.

**Cause.** The cut lay too early, as in [RE2](RE2-a-failover-that-lost-nothing-rejected-an-edit.md), and the keys were doubted, as in [FM2](FM2-a-timestamp-trigger-made-keys-doubted.md).

**Fix, tests and cost.** Those of the two.
