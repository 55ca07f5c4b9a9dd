# WR5, TC7. A mutator decided on rows from before its lock

**Found by.** An independent tester of writes. Another found the case of a parent row.

**How it showed.** Two mutators locked a table, counted the doctors on call, and both went off call. Four locked a show in a transaction that asked for `read committed`, and overbooked it.

**Cause.** The claim takes the snapshot before the mutator's first statement.

**Fix.** packages/server/src/locks.ts runs the mutator again. Its table locks then come before the snapshot. No row lock or advisory lock can, so a mutator whose SQL takes one runs as `serializable`.
That protects it from other such mutators. Against other writers, and for a lock inside a function, it behaves as plain Postgres does at `REPEATABLE READ`.

**Tests.** packages/server/test/locks.test.ts.

**Cost.** A mutator with `LOCK` runs twice for each write. One with other locks runs twice for its first write, and may meet more conflicts.

**Turned down.** Running such a mutator at `read committed` would lose updates of the rows that it reads and does not lock. An advisory lock of the session could come before the snapshot, but a cancel would leave it on a pooled connection.
[1410](../1410-a-lock-that-comes-after-the-snapshot.md) has the other designs, and why each fails.
