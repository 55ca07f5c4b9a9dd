# K-4. One damaged bit in SQLite's log lost every later unsent write

**Found by.** An earlier trial ([3010](../3010-a-trial-of-dart-and-kotlin.md)), whose fix only reported the loss.

**How it showed.** After a kill and one changed byte in the `-wal` file, the store was `damaged`.

**Cause.** SQLite takes a bad page for the log's end, also a page of rows, and the queue was nowhere else.

**Fix.** The twin has more writes than the database then, and replaces it. See [3161](../3161-a-twin-for-the-queue.md).

**Tests.** `TestWritesThatDamageCutsFromTheLogAreRecoveredOrReported`, `TestNoDamageToOneFileCostsAWrite`.

**Cost.** See 3161.
