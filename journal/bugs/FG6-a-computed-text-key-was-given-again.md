# FG6. A queued write reached a new row by a lost row's computed text key

**Found by.** An independent tester of restores.

**How it showed.** After a restore, a new invoice got a lost one's key, and a queued edit overwrote it. The key was `INV202700002`, or came from a function in the default.

**Cause.** In the first, the only number is far above the sequence, as in [RS1](RS1-a-scrambled-key-was-given-again.md). In the second, the catalog ties no sequence to the column, and only an integer key is presumed to use a loose one.

**Why it is open.** For the first, see the attempt in RS1. The second could presume a loose sequence for text keys too. By the code, that would take the digits of random keys for ids
in any database with a loose sequence, and refuse writes to rows of the backup. That attempt has yet to be run to its end.

**Tests.** `TestAQueuedWriteReachesNoNewRowByALostRowsComputedText`, which is expected to fail.
