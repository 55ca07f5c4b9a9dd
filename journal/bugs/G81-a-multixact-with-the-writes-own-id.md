# G81. A multixact passed for the transaction that had its number

**How it showed.** `levada.changed_here` was true of a row that another transaction had changed, if the row's `xmax` was a multixact whose number was the id of the write.
By reading, the write then counted that row as granting it, although a revocation had just changed it. No test showed a whole write doing so.

**Found by.** The developer who fixed [W102](W102-a-row-that-could-not-be-locked.md), by reading.

**Cause.** SQL cannot ask whether an `xmax` is a transaction's id or a multixact's. The function read it as both, and said yes if either reading named the write.

**Fix.** It now says yes only if every reading that is possible names the write. A reading is possible if it names a changer that has not rolled back, and is no older than the `xmin` of the statement's snapshot:
had an older one changed the row, the snapshot would not show that version. In doubt, the write has lost a race, and runs again under another id.

To count every reading that names anybody would not do. Where the multixacts' counter is ahead, each transaction's id is also an old multixact's, and a write whose trigger changes its granting row might never be saved.

**Test.** `TestAMultixactIsNotTakenForTheTransactionWithItsNumber` makes the two counters meet, and fails without the fix.

**Cost.** The function always makes both readings. A write whose `BEFORE` trigger changes its granting row may run again needlessly, while the two counters are no further apart than the age of the oldest open transaction.
That proved to be every run, which was [G121](G121-an-open-transaction-stalled-a-write.md).
