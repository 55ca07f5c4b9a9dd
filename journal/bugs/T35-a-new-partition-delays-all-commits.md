# T35. Without the event trigger, a new partition of a large table delays all commits (partly fixed)

**Found by.** A tester of the core.

**How it showed.** A table has 1,000 partitions, and gets one more, which takes Postgres under 50 ms. Commits to another table then took 2.3 to 3.6 s at p99, against 0.07 s before.

**Cause.** Every delivery waits while `levada.vouch` notes the migration. That read each partition's shape three times, and rebuilt the list of shapes eight times, only to learn that the table had been migrated.

**Fix.** `levada.repartitioned` learns that from the partitions' OIDs. The shapes are read once, for the note. The look took 0.33 s in place of 2.3 s, in one run each on a shared machine, which was busier for the slower run.

**Tests.** `TestALookReadsThePartitionsOnceToNoteANewOne`. It counts, and replaces a test that allowed a commit one second, and that passed after the fix.

**Cost.** Each look at a partitioned table reads the list of its partitions once more.

**A second fix.** If the stamps show that a table has only gained partitions, a look reads only those (`levada.present_shape`). A table whose stamp and ghosts are as noted is not read at all.
`TestALookReadsOnlyTheNewPartition` shows both. On two cores, a client's slowest commit went from 0.9 s to 0.6 s, in one run each.

**What is left.** A note has every partition, so the delay still grows with their number. It comes at the new partition, and again at the end of the backfill. `TestALateNoteHasOnlyTheNewPartition` is expected to fail.
To hide the table at once, and note it while deliveries go on, was weighed. The new partition's rows would then come under an unknown relation, which hides other partitioned tables.
