# D9. One malformed page of a SQLite file cost the whole queue

**Found by.** An independent reader of the promises.

**How it showed.** With one page of rows overwritten, the client went on in memory, and never sent its queued writes.

**Cause.** Rows and writes are read in one transaction, and any malformed page counted as the loss of the file.

**Fix.** The driver lists the records by the table or else by its index, and moves all but the rows to a new table. A write that it cannot read is reported as `unknown`.

**Tests.** packages/client/test/salvage.test.ts.

**Cost.** All users of the file sync their rows again. In defensive mode the damaged table cannot be removed, so `logout` rejects, as it did before.

**What is left.** If neither can be listed, as when the first page is destroyed, the queue is lost. Only a second copy could prevent that.
