# DEV5. A delete was reported saved and its row was there

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A waiting row was replaced by a delete and an insert. A third write in the same handler was taken for an edit of the first insert, and was cancelled with it, or reported saved without being sent.

**Cause.** The device settled writes itself, by matching them to the first waiting insert of their row.

**Fix.** A delete of a pending row is a write like any other, and only the ledger settles it.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts.

**Cost.** The file of a deleted row is still uploaded, unless the app cancels it.
