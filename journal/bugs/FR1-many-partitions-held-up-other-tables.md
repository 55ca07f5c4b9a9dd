# FR1. Adding many partitions held up other tables' clients

**Found by.** An independent tester of the fixes. [The fix of FO5](FO5-a-read-only-migration-could-not-commit.md) had caused it.

**How it showed.** One transaction added 365 partitions to a table that had as many. It took 46 s in place of 3, and another table's clients were 8 s late in place of 0.3.

**Cause.** Each statement wrote the table's whole note, of 1.1 MB, and the tailer read them all at the commit.

**Fix.** That fix is undone, and FO5 is open again.

**Test.** `TestATransactionWritesOneNoteForAllItsNewPartitions` counts the notes. With the undone fix, 20 partitions take 20.
