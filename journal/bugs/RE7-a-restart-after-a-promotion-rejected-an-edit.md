# RE7. A restart just after a promotion had a queued edit rejected

**Found by.** An independent tester of failovers.

**How it showed.** The promoted standby was restarted while an open transaction kept Levada's new slot waiting. A queued edit of the last row before the failover was rejected as `missing_id`.

**Cause.** The tailer corrected only the latest cut, and only once it had its slot. By then that was the cut of the standby's first run.

**Fix.** The old primary's cut is right from the start, as in [RE2](RE2-a-failover-that-lost-nothing-rejected-an-edit.md). And a version from which the epoch goes on corrects the cut of its own run, whichever that is.

**Tests.** RE2's, and `TestAVersionThatIsKeptCorrectsTheCutOfItsOwnRun`.

**Cost.** None.
