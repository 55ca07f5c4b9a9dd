# CI20. A test promoted a standby that was behind

**Found by** repeated runs of the latest end-to-end tests on crowded cores, with Postgres's processes delayed at random.

**How it showed.** `TestAQueuedWriteReachesTheLatestRowOfAnAwaitedStandbyThoughNoNodeRemembersIt` ended with `missing_id` in 3 of 29 runs.
The client had version 50334392, and the promoted standby's replay had ended at 50333640.

**Cause.** The test was wrong. It took a row in `levada.replica` to mean that commits wait for the standby. But its nodes run with `failover_may_lose_writes`,
so it only hoped that the standby had the row when the primary died. Where the standby lacked it, the rejection was right.

**Fix.** The test kills the primary once the standby has flushed the client's version, which is what an awaited standby would have. Its steps and its check are unchanged.
The other tests with those nodes need only what their standby's base backup has.

**Tests.** With the standby's sender stopped for 4 s around the insert, the former test failed 3 runs of 3, and this one passed 3 of 3. Under the random delays it then passed 30 of 30.

**Cost.** None.

**What failed.** We first suspected a commit that was delivered ahead of an awaited standby, because of the test's own words.
