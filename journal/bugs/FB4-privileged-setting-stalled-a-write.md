# FB4. A privileged setting made a write wait without end

**Found by.** An independent tester of the mutators' fixes. [The fix of H121](H121-settings-outlasted-a-transaction.md) had caused it.

**How it showed.** In an ORM's transaction, a `SECURITY DEFINER` function set `session_replication_role`, and set it back. The write stayed pending.

**Cause.** A setting that had been set at all counted as changed. The backend had no right to reset it, and that failure counted as Levada's own, so the write was tried again.

**Fix.** A setting that is back at the connection's value is unchanged. If a function leaves one that the backend cannot put back, the write is rejected, so the setting reaches no other work.

**Tests.** packages/server/test/settings.test.ts.

**Cost.** Such a function must set the value back, or use a `SET` clause.

**What failed.** Nothing else was tried.
