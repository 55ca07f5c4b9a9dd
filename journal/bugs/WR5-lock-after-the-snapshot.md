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

**Why a wait is no sign.** Postgres can tell exactly whether a lock was waited for. But take two histories in which the mutator takes its snapshot, another transaction commits, and the mutator then locks show 1 with no wait:

1. The other has locked show 1, and booked it.
2. The other has locked show 2, and booked that.

A row lock is only a mark in its row, which the mutator's own has overwritten, and the snapshot hides either booking. The first must run again. If the second must too, no such mutator ends on a busy database. wr5.known.ts has the first.
To run again after a wait would also cost each waiter its place in the line, among mutators too.

**What has not been built.** Each would change what the handler can know, so this bug is not proved to be beyond fixing.

- Repeating the mutator's reads [in the latest snapshot](../1521-reading-past-a-snapshot.md), and comparing. A cascade runs as its table's owner, so the app's SQL would get Levada's rights, or each connection would need temporary tables. A read may also have effects.
- Taking advisory locks before the snapshot. They would then come before the claim's lock on the user's row in one run, and after it in another, so two devices of one user could deadlock.
