# H102. A pending write put a page's end far down the table

**How it showed.** A user renamed or deleted a row of an endless list, and the list loaded more before that write was settled. The list then fetched most of the table as one page, or was refused as `over_budget` for good.

**Found by.** A tester of the clients.

**Cause.** `loadMore` fixes the last page to the rows up to its last one, with no limit. It took that row from the answer that is shown. With one row moved or deleted, the last is whichever row the device happens to hold next.

**Fix** (packages/client/src/pages.ts). The page ends at the last of its confirmed rows, which is where the node's answer ends. If the confirmed rows do not fill the page, there are no others, and the shown row is safe.

**Test.** packages/client/test/pages.test.ts.

**Cost.** Each `loadMore` computes the last page once more on the device.
