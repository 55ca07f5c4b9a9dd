# LB5. Updates of one long row take gigabytes

**Found by.** The control of a test of [LB2](LB2-a-row-grows-past-its-limit-unnoticed.md).

**How it showed.** One transaction gave eight columns of a row 31 MiB each, a statement at a time. The row is within its limit, which rests on a node's needing ten times its size. The node took 4.8 GiB, both before and after the fix of LB2. With a commit for each statement, and a wait between them, it takes about 2 GiB.

**Cause.** Each update is a tick with its own copies of the whole old row and the whole new one. A profile showed two such ticks alive as the third began.
The flush of an earlier version held more copies, and Go's collector let the garbage grow as large as all that was alive.

**Fix.** A tick shares its old row with the tick that made that row, if the row has over 64 MiB. After such a row, the next tick first waits for the flush that is under way, and for a collection. The node now takes 2.0 GiB.

**Test.** `TestATransactionThatKeepsUpdatingALongRowTakesAtMostTenTimesItsSize`.

**Cost.** The commit after a row of over 64 MiB waits for that flush and collection.

**What failed.** A smaller `budget.node_mib` left 3.7 GiB, and the wait without the sharing 2.8 GiB. To give the freed memory back to the system at once gained nothing.
