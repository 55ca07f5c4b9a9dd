# H433. A mutator's call with many new rows blocked the app

**How it showed.** A call with 20,000 new rows took 3.7 s of the app's thread where it had taken 85 ms, if 20 tables had columns of those names. No release had this.

**Found by.** A tester of the fix of [W162](W162-a-queued-row-with-a-dropped-column.md), which caused it.

**Cause.** For each such table, each row was decoded and looked up, and each miss threw an exception, although the first miss had left no field that could be unchanged.

**Fix** (packages/client/src/hints.ts). An object is passed over unless it has a field that may still be unchanged.

**Test.** packages/client/test/hints.test.ts counts the lookups.

**Cost.** None.
