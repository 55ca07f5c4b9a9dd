# WR7. An update that changed no row was reported saved

**Found by.** An independent tester of writes.

**How it showed.** At `read committed`, `tx.update` waited for a commit that deleted its row, and was saved.

**Cause.** The statement noted the row's place before it waited. A row that was noted and gone passed for one that a trigger had deleted.

**Fix.** At that level the row is locked first. The stronger levels fail such a statement by themselves.

**Tests.** packages/server/test/locks.test.ts.

**Cost.** One more statement for each update at `read committed`.
