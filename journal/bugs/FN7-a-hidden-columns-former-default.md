# FN7. A whole row saves the former default of a column that is being backfilled

Replaced by [2131](../2131-a-pending-row-shows-only-what-was-given.md).

**Found by.** An independent tester of the fixes to devices.

**How it shows.** One migration changes a default and rewrites the table. A device that comes back at once saves its pending row whole, with the former default.

**Cause.** The column is hidden for its backfill, so the schema that comes with the insert's outcome lacks it. The device has no default to compare.

**Why it is open.** The device cannot tell that column from one that was dropped or excluded. To wait for it could hold the queue for ever, and to reject the write would reject good ones after every rewrite or drop.
The node must compare the defaults inside the write's transaction, which would also fix [FL4](FL4-rows-that-look-like-copies-wait.md). That was not built.

**Test.** packages/client/test/fn7.known.ts, which is expected to fail.
