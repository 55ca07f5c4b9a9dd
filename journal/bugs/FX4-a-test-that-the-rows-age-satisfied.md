# FX4. The fix of SK6 made a test pass for another reason

**Found by.** An independent tester of the fixes, with a mutant of `levada.followed`.

**How it showed.** `TestAQueuedWriteReachesTheLatestRowOfAnAwaitedStandbyThoughNoNodeRemembersIt` passed with that mutant.

**Cause.** The test's own update of `levada.reached` is a witness that is younger than the row, so [the row's age](../1740-old-rows-vouch-within-one-run.md) spared the write.

**Fix.** The test now updates the row afterwards. The tester wrote that line, and saw the mutant fail again.
