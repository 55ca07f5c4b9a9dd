# T35. Without the event trigger, a new partition of a large table delays all commits

This bug is open.

**How it shows.** A table has 1,000 partitions, and gets one more, which takes Postgres under 50 ms. Commits to another table then take 2.3 to 3.6 s at p99, against 0.07 s before, which breaks promise 7.
Those are three runs on a machine with more work than cores. Its test took 1.6 and 3.0 s there. We have no figure from a quiet one.

**Found by.** A tester of the core. The developer who wrote the test repeated it.

**Cause.** The delay shows in the tailer alone, with no node or client. Every delivery waits while `levada.vouch` notes the migration, and that reads the shape of the whole table, with each partition, several times. We have not profiled it.

**Why it is open.** No fix was built. To read the shape once, or only for the partitions that changed, alters the installed SQL that decides which commits may be delivered.

**Test.** `TestANewPartitionOfALargeTableHoldsUpNoOtherTable`, which is expected to fail.
