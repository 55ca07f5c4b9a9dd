# P32. Promoting the standby that is behind loses a saved write (open)

**How it showed.** The primary had two asynchronous standbys, and one was away. A write was reported saved, the primary died, and the standby that had been away was promoted without the write.

**Cause.** Since [U15](bug-U15-failover-took-back-a-saved-write.md), a commit is delivered once *some* standby has it. Levada cannot know which one will be promoted.

**Fix.** None yet. Waiting for every standby would close it, but then one read replica that is down or lags would stop or delay all sync. It has not been built. A cluster manager that promotes the most advanced
standby does not meet this, unless that standby is lost together with the primary.

**Test.** `TestPromotingTheStandbyThatIsBehindLosesNoSavedWrite`, which is expected to fail.
