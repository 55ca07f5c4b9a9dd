# EXT7. Some damage stopped an app for good

**Found by.** An independent tester who read the libraries that Levada uses.

**How it showed.** After one changed bit on the first page, the store never opened or never took a write, even with `reset_if_damaged`.

**Cause.** Only two of SQLite's codes counted as damage, and a damaged format number looked like a later release's.

**Fix.** A plain error from a fixed statement is damage, and so is a read-only database in a file that can be written. A twin of this format shows that a higher number is damage too. See [3161](../3161-a-twin-for-the-queue.md).

**Tests.** `TestNoDamageToOneFileCostsAWrite`, `TestAStoreWithoutATwinOpensAndNeverLosesAWriteInSilence`.

**Cost.** See 3161.
