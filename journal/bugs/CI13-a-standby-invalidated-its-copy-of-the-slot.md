# CI13. A standby invalidated its copy of the slot just before a test's failover

**Found by** running the tests of `internal/pg/upstream` with random pauses in Postgres's backends, and with autovacuum every 2 s.

**How it showed.** The tests of a failover with a synchronized slot failed with "the tail starts at N, after the copy at M", or waited for a schema that lay in the gap, in 14 of 133 runs.

**Cause.** The tests were wrong. They failed over as soon as the standby listed its copy of the slot. But the primary learns which rows of the catalog that copy needs only from the standby's next feedback,
which comes every 10 s. If it pruned such a row before then, the standby invalidated the copy when it replayed that. The tailer then rightly made another slot and reported a gap.

**Fix.** `pgtest.SlotSync` opens a snapshot on the primary before the standby is made, so that nothing that the copy could need is pruned. The end-to-end tests use it too. What the tests check is unchanged.

**What failed.** To wait until the primary had had the feedback, and the standby had replayed all before it, still left 1 run of 200. There the copy was invalidated in the replay after the standby's crash, so
the feedback seems to run ahead of what the copy has on the disk.

**Test.** Those tests, which then passed 300 runs of 300 under the same faults.

**Cost.** None.
