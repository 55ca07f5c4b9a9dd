# FF3. A damaged format number cost a SQLite device its queue

**Found by.** An independent tester of the fixes to devices.

**How it showed.** With the page of `levada_format` overwritten, the client ran in memory, and neither sent nor reported its 20 queued writes.

**Cause.** The number was read before any salvage, and its error counted as the loss of the file.

**Fix.** That table is set aside, and the file counts as one with no number.

**Tests.** packages/client/test/salvage.test.ts.

**Cost.** A file whose number is lost is read as format 1, which is the only one so far.
