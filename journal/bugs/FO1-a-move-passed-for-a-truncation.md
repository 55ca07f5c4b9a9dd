# FO1. A move between tablespaces passed for a truncation

**Found by.** An independent tester of the fixes, before any release.

**How it showed.** With polling and no tailer, a table was rewritten in another tablespace and moved back, and that tablespace was dropped. Clients kept the old values.

**Cause.** An attempt at [N31](N31-upkeep-of-a-partition-hid-its-table.md) took consecutive file numbers of a table and its index for proof of `TRUNCATE`. Moving both gives those too.

**Fix.** That attempt is undone. To demand a truncation in the stream as well would not do, since the rewrite could follow one.

**Test.** `TestARewriteInABorrowedTablespaceIsNotTakenForATruncation`.

**Cost.** N31's remainder is as it was.
