# W102. A write passed by a granting row that it could not lock

**How it showed.** A write left one team and posted in another. The post's rule read a default, and a `BEFORE` trigger updated the membership that granted it. That membership was deleted during the write's third run, and the write was saved.

**Found by.** The attack on the fix of [W40](W40-a-ban-stops-no-write-under-way.md).

**Cause.** Such a rule is tested in the insert's `RETURNING`. A lock there finds nothing if another transaction has just taken the row away, and also if the statement's own trigger has changed it.
The node could not tell which, and so ran the write once more and then took the snapshot's word for it.

**Fix** (internal/write/granted.go). The version that the snapshot shows says who replaced it, in its `xmax`. If that is this transaction, nobody else came first, and the change holds the lock. So a granting row counts if it can be locked,
or if this transaction has changed that very version. Otherwise the write has lost a race, and runs again. That now holds for every statement, so the lenient run, its verdict, and the list of statements that needed no lock are gone.

**Tests.** `TestARevocationStopsAWriteWhoseBeforeTriggerChangesWhatGrantsIt`, which revokes during the first run and during the last, and `TestATriggerMayChangeAGrantingRowThatAnotherTransactionRefersTo`.
The bug's first test waited for a third run, which no longer happens.

**Cost.** Such a write runs once less. But if the check cannot lock the granting row beforehand, because the rule reads a default, then writes whose `BEFORE` triggers change one shared row race for it, and the losers are tried again.
In one run on a busy machine, twelve users who did so on one board saved 1,600 writes in 5 s in place of 4,200, and the slowest took 0.8 s in place of 0.1. When they gave the board, it was 2,300 in place of 2,500.

**What was not exact** was [G81](G81-a-multixact-with-the-writes-own-id.md), which has since been fixed. An `xmax` is a transaction's id or a multixact's, and SQL cannot ask which, so `levada.changed_here` tries both readings. The wrong one can pass only if the two counters have all but the same value at the moment of a revocation.
