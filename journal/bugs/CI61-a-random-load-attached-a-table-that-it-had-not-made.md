# CI61. A random load attached a table that it had not made

**Found by** CI, under the race detector.

**How it showed.** The load of `TestRandomTransactionsAndMigrationsGiveOnlyCommittedVersions` stopped with `"parted_1" is already a partition`. Nothing that Levada gave was wrong.

**Cause.** The test. Each of its statements waits 30 ms for a lock, and is then undone. One scene replaces a partition by a plain table, and attaches that later.
The first step gave up on a lock while a copy was being taken, and the second counted on it.

**Fix.** If the first step has failed, the second makes its table too. The test's draws, its limits, the errors that it accepts and its checks are unchanged.

**Test.** `TestTheLoadGoesOnIfTheTableThatItWouldAttachWasNotMade` holds such a lock, and gave the same error without the fix.

**Cost.** None.
