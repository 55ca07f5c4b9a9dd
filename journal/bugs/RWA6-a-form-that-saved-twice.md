# RWA6. A form that saved twice with a copy replaced another user's edit

**Found by.** An independent tester of conditions.

**How it showed.** An editor at version 1 saved while its device had Bob's version 2. Its second save, with `{id, version: 2}` as `seen`, replaced Bob's report.

**Cause.** The first write was taken to hide nothing, since the version that it gave was the confirmed one.

**Fix.** What a write was made on is what its own condition expects, where it has one.

**Tests.** `conditions.test.ts`, and `TestACopyOfARowWaitsForTheWritesThatItMayHaveShown`.

**Cost.** None.
