# FH1 and FH4. A transaction waited for itself (partly fixed)

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** A transaction awaited its lock and a read in one `Promise.all`, and then called `tx.update`. That waited for the transaction's end, and the write was rejected (FH1).
The other way round, a part that shared a query's promise with the holder passed its lock (FH4).

**Cause.** [TD2's fix](TD2-an-update-passed-a-lock-of-its-own-mutator.md) takes code for the holder's own if the lock's answer has set it off. After `Promise.all`, whichever part ends last does so.

**Fix.** Every later answer to the holder counts like the lock's.

**Test.** "a transaction that awaits its lock together with a read…" in packages/server/test/locks.test.ts.

**What is left.** The last part may be a timer or a request: packages/server/test/fh1.known.ts. JavaScript does not say who awaits a promise, so neither that nor FH4 can be told, and FH4 stays under TD2.
We keep TD2's fix, since a rejection with a message is better than the lost update that it ends.

**Undone.** Telling a transaction's code by its `BEGIN`, and its locks by Postgres's counts, hung ordinary mutators and lost an update in another ([1520](../1520-parts-of-a-mutator-that-overlap.md)).
