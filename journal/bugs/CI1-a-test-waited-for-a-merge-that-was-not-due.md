# CI1. A test waited for a merge that was not due

**Found by** CI, where the tests of `internal/store` hung for 30 minutes. The same commit had passed before.

**How it showed.** CI kept only the last stacks, which show idle compactors. With sixteen copies of nine tests side by side, `TestUpdatesKeepACopyWithinTwiceItsSize` hung in the same way in 14 of 123 runs.

**Cause.** The compactor kept the limit on a run's size in a field, which only its own look for a merge renewed. The tests' `settle` used that field to ask whether a merge was due.
If it woke first, it saw a merge under the old limit and waited. The compactor then saw none under the new one, and so woke nobody. No user was affected.

**Fix.** The field is gone, and the limit is computed where it is used. `settle` asks the same function as the compactor.

**Tests.** The same nine tests then passed 185 of 185 runs.

**Cost.** One more pass over the runs for each merge.

**What failed.** Three full runs of CI in a row had not shown it. A test has to be repeated beside copies of itself, so that its goroutines wake in other orders.

**Runs of CI around it.** `c81d9800`, `da573c1b` and `52e182b0` passed on fresh clones, and `52e182b0` then hung. On a loaded machine, `23ef5463` failed for [CI3](CI3-an-upgrade-deadlocked-with-the-old-tailer.md), and for a fix of TP10 that was then undone. `c2d18c4c`, `f057d1b2`, `b91a4d7a` and `2296fa24` then passed in a row.

`21c69ec5` failed for [CI10](CI10-a-test-waited-for-a-tailer-that-no-longer-waits.md). At a load of 280 it failed for [CI30](CI30-a-write-waited-for-a-queue-that-no-tab-sent.md), and by timeouts in `race-follow` and in the test of the install, which pass with room.
`79de2fc5` failed because the follower had too many methods. `57888458` and `864d42fe` passed in a row.
