# KS1. A lost slot and a restart had good writes rejected (open)

**Found by.** An independent tester, as a lead. It was repeated with RG2's script, changed to drop the slot up to 0.8 s before a clean restart of Postgres.

**How it showed.** With two tailers, an edit of the latest row was rejected as `missing_id` in 3 of 6 rounds, and a mutator that stored a plain number in one.

**Cause.** A restart without the slot looks like a restore of files, so only Postgres's own record counts. The second tailer goes on delivering from its own slot, and records no ids and no marks. The record was up to 15 rows behind.
For the mutator, the cut had no ids from a node. By our reading, a node gives those to the run in which it last caught up, and it had lived through a restart since.

**What a fix needs.** The second tailer would record ids while it speaks for the first, and a node would give its ids to every run that it has followed. No fix was tried, for lack of time.

**Test.** `TestAQueuedWriteReachesARowThatOnlyTheSecondTailerDelivered` is expected to fail. It shows the edit alone.
