# FM4. A computed key passed for a chosen one

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** A queued mutator named the lost `INV-2` and inserted an invoice, which a counter table gave that key. The queued delete of the lost invoice then removed the new one.

**Cause.** Any new row whose key was among the arguments was taken for one that the mutator had named.

**Fix.** That holds only if the mutator's locks show no way of computing a key (`levada.may_have_computed`). Otherwise later writes to the row are refused, and so is the mutator if it has also updated that table, or deleted a row that it had inserted.

**Tests.** `TestAQueuedWriteReachesNoRowToWhichItsOwnQueueHadALostKeyGiven`.

**Cost.** A mutator that both inserts into such a table and deletes from it scans it once. One that chooses its own key there, and also writes another table, is doubted too.
