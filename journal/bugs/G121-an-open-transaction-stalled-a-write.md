# G121. An unrelated open transaction stalled a write whose trigger changes its granting row

**How it showed.** A trigger counted posts in their board, inside an `EXCEPTION` block, and the board's row granted the write. While a transaction of the app's was open on another table, the write stayed pending.
The counter of multixacts had to lie between that transaction's id and the next id, as in a young database.

**Found by.** A tester of the fixes of write rules. [The fix of G81](G81-a-multixact-with-the-writes-own-id.md) caused it.

**Cause.** The board's `xmax` was a multixact. Read as a transaction's id, its number named one that had committed long before, but was no older than the snapshot's `xmin`.
`levada.concurrent` took every such transaction for a possible changer of the row, so the write had lost a race. Each retry drew the next number, and fared the same.

**Fix.** A committed transaction is a possible changer only if it may have committed after the snapshot: its id is beyond the snapshot's end, or the snapshot lists a transaction with that id or a lower one that has committed since.
The lower one may be its parent, since a snapshot does not list subtransactions. A transaction that merely stays open casts doubt only on its own ids.

**Test.** `TestOnlyWhatCommittedAfterTheSnapshotIsConcurrent` fails without the fix. It also has a transaction, a subtransaction and a later transaction that must still count.

**Cost.** None to speak of. The write still runs again if its multixact's number is the id of a transaction or subtransaction that is under way; the next run has another number.
