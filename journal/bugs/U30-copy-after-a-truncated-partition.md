# U30. A copy could miss that a partition had been truncated

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A copy that began after one partition was truncated, and before the tailer had read that, got the schema before. The backfill's rows then went to a table that it lacked.

**Cause.** A copy checks that the tailer has taken every note. But the stream starts this backfill without a note.

**Fix.** A copy also waits while a partition has another file than its table's note says.

**Test.** `TestACopyWaitsForTheTailerToFollowATruncatedPartition`.

**Cost.** After `TRUNCATE` or `VACUUM FULL` of a partition, a first copy can start up to five seconds later.
