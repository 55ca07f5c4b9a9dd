# FG6. A queued write reached a new row by a lost row's computed text key

**Found by.** An independent tester of restores.

**How it showed.** After a restore, a new invoice got a lost one's key, and a queued edit overwrote it. The key was `INV202700002`, or came from a function in the default.

**Cause.** In the first, the only number is far above the sequence, as in [RS1](RS1-a-scrambled-key-was-given-again.md). In the second, the catalog ties no sequence to the column, and only an integer key is presumed to use a loose one.

**Fix.** The backup lists such keys, and a write is judged by that list. [1500](../1500-a-backup-lists-its-computed-keys.md) has the design and its cost.

**Tests.** The cases "run together" and "by a function" of `TestAQueuedWriteReachesOnlyTheBackupsRowsByAComputedKey`.
