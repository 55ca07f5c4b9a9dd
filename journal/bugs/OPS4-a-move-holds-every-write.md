# OPS4. A move to a new server held every queued write

**Found by.** An independent tester of the operator's procedures.

**How it showed.** It took only a column that had once been dropped and added.

**Cause.** The position at which that name had passed on was ahead of the new server's WAL, so all fences that were ahead were deleted.

**Fix.** Names have no positions any more ([3100](../3100-when-a-name-passes-on-ask.md)).

**Tests.** `TestQueuedWritesKeepTheirColumnsThroughADumpAndItsRestore` restores a database with a passed name, and none of its writes may be held.
