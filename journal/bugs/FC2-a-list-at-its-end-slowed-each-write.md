# FC2. A list at its end made each write cost as much as the whole queue

**Found by.** An independent tester of the fix for CN6, before any release had it.

**How it showed.** Beside an endless list whose last page was not full, 10,000 writes in a loop blocked the page.

**Cause.** To say whether it has more, the list read its last page without the pending writes, at each write.

**Fix.** It keeps that answer until the confirmed rows change.

**Tests.** "a list at its end does not take back all pending writes at each new one" in packages/client/test/pages.test.ts.

**Cost.** None.
