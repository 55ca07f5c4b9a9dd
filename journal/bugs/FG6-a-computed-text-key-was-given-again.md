# FG6. A queued write reached a new row by a lost row's computed text key

**Found by.** An independent tester of restores.

**How it showed.** After a restore, a new invoice got a lost one's key, and a queued edit overwrote it. The key was `INV202700002`, or came from a function in the default.

**Cause.** In the first, the only number is far above the sequence, as in [RS1](RS1-a-scrambled-key-was-given-again.md). In the second, the catalog ties no sequence to the column, and only an integer key is presumed to use a loose one.

**What failed.** For the first, see RS1. For the second, we presumed a loose sequence for text keys too. That refused the lost key. But in any database with a loose sequence, it also took the digits of random keys
for ids, and refused a write to a row of the backup. So we undid it, and the bug is open.

**Tests.** `TestAQueuedWriteReachesNoNewRowByALostRowsComputedText`, which is expected to fail.
