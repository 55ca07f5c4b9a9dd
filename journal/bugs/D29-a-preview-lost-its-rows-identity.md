# D29. A preview's rows became new objects once the replica was loaded

**Found by.** An independent reader of the promises.

**How it showed.** Every list was rendered again at `client.loaded`, against promise 60.

**Cause.** The loaded replica and its views were made from nothing.

**Fix.** The replica adopts the preview's rows, and each view the values of the one before it.

**Tests.** "a list is shown early" in packages/client/test/preview.test.ts.

**Cost.** One lookup for each row of the preview.
