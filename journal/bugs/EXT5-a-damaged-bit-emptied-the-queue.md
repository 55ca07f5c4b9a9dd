# EXT5. One damaged bit emptied the native queue, with no error

**Found by.** An independent tester who read the libraries that Levada uses.

**How it showed.** With a wrong count of cells on the queue's page, the store opened with no pending write.

**Cause.** Only the entry `count` was left, and a store without other entries passed for a new one.

**Fix.** A store that has any entry must agree with its sum. If it does not, the queue comes from its twin. See [3161](../3161-a-twin-for-the-queue.md).

**Tests.** `TestNoDamageToOneFileCostsAWrite`, `TestAStoreWithoutATwinOpensAndNeverLosesAWriteInSilence`.

**Cost.** See 3161.
