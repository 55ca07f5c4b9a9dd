# H430. One write with forged hints froze the backend

**How it showed.** A client named 25,000 made-up fields as relations, and put them in a row that a mutator saved. The backend's process did nothing else for over a minute. No release had this.

**Found by.** A tester of the fix of [W162](W162-a-queued-row-with-a-dropped-column.md), which caused it.

**Cause.** For each field, the backend walked all the arguments, searched the list of the hint, and spelled the row's key.

**Fix** (packages/server/src/passed.ts). It walks the arguments once for each table's key, and keeps the hints as sets. Equal values get the same number, so neither a large key nor a deeply nested value is spelled over and over.

**Test.** packages/server/test/forged-hints.test.ts counts the reads.

**Cost.** A run that meets a hinted field keeps an index of its arguments until it ends.
