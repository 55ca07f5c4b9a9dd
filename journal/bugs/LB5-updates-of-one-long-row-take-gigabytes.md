# LB5. Updates of one long row take gigabytes

**Open.**

**Found by.** The control of a test of [LB2](LB2-a-row-grows-past-its-limit-unnoticed.md).

**How it showed.** One transaction gave eight columns of a row 31 MiB each, a statement at a time. The row is within its limit, which rests on a node's needing ten times its size. The node took 4.8 GiB, both before and after the fix of LB2. With a commit for each statement, and a wait between them, it takes about 2 GiB.

**Cause.** Likely, and not proved: each update is a tick with the whole old row and the whole new one, and those ticks follow each other with no pause. Go's collector found up to 2 GB alive.

**What was tried.** With `budget.node_mib` at 128, so that hardly a tick is kept for views, the node still took 3.7 GiB. No fix was built.

**Test.** `TestATransactionThatKeepsUpdatingALongRowTakesAtMostTenTimesItsSize`, which is expected to fail.
