# H434. A pending edit counted as unchanged

**How it showed.** A user edited a field offline and pressed Save twice, and its column was renamed meanwhile. The first write was rejected. The second was reported as saved, though the edit was nowhere. No release had this.

**Found by.** A tester of the fix of [W162](W162-a-queued-row-with-a-dropped-column.md), which caused it.

**Cause.** The client compared the row with what it showed, and that included the guess of the first write.

**Fix** (packages/client/src/hints.ts). A field is unchanged only if it also has the confirmed row's value.

**Test.** The last case of packages/server/test/passed-rows.test.ts.

**Cost.** A row that exists only as a guess gets no hint, so such a write is rejected as it was before W162's fix. A call with a whole row looks through the pending guesses once.
