# OP5. A restore lost the operator's word on a standby

**Found by.** An independent tester of the operator's procedures.

**How it showed.** Beside a synchronous standby, another was declared with `--may-promote`. After a dump's restore it was neither awaited nor asked about, and its promotion lost a saved write.

**Cause.** Words do not hold where a dump has put them, and nothing was asked while Postgres's settings named any standby.

**Fix** (internal/pg/failover). A word of another home now has every replica awaited and asked about that no setting names. `levada resume` leaves such a row if the ledger was replaced, and so does a tailer that finds signs of a restore of files. That covers a backup from before the word, and a replica that is built later.

**Tests.** `TestWordsThatARestoreMayHaveLostAreAskedForBesideSynchronousStandbys`.

**Cost.** After a restore, a replica that had needed no word needs one.
