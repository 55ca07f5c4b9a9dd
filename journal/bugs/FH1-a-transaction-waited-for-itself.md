# FH1 and FH4. A transaction waited for itself

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** A transaction awaited its lock and a read in one `Promise.all`, and then called `tx.update`. That waited for the transaction's end, and the write was rejected (FH1).
The other way round, a part that shared a query's promise with the holder passed its lock (FH4).

**Cause.** [TD2's fix](TD2-an-update-passed-a-lock-of-its-own-mutator.md) took code for the holder's own if the lock's answer had set it off. After `Promise.all`, whichever part ends last does so.

**Fix.** Code belongs to a transaction if its `BEGIN` has set that code off, or the code that called it. Nothing that it awaits later changes that ([1520](../1520-parts-of-a-mutator-that-overlap.md)).

**Tests.** packages/server/test/overlaps.test.ts, and "a transaction that awaits its lock together with a read…" in locks.test.ts.

**Cost.** Work that a transaction begins before its lock, and does not await, now passes for its own too. That is part of TD2.

**What failed.** Counting every later answer to the holder like the lock's missed a `Promise.all` whose last part is a timer or a request.
