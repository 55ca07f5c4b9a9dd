# PG8. Adding many partitions to a synced table was slow

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** One migration added 180 partitions in 42.5 s, against 1.0 s for a table that is not synced.

**Cause.** After each statement, the event trigger read all the partitions, and wrote a note that has them all.

**Fix.** A command that creates or attaches an empty partition now describes that partition alone, in a row of `levada.touched` (`sql/57-additions.sql`). The decoder adds it to its note, so the transaction can fill it at once.
One whole note follows, with the table's next migration or at the commit. The note at the commit is made from those rows and not from the catalog, so it cannot cover up a migration that had event triggers off.

**Tests.** `TestATriggerReadsOnlyTheNewPartition`, `TestANewPartitionMayBeUsedBeforeItsTransactionHasNotedIt`, `TestANewPartitionCoversUpNoMigrationThatHadEventTriggersOff`.

**Cost.** The commit writes the note, which takes 0.14 s for 1,000 partitions.

**What failed.** Reading the partitions once for each statement, and not five times, left 8 s. A profile showed that to reuse unchanged partitions would save only a quarter of that: the rest went to stamps, the seal and the note itself.

**What is left.** Every other statement still reads all the partitions. So does adding one that has rows, partitions or no replica identity, or adding one above `READ COMMITTED`.
`TestATriggerReadsNoOtherPartitionWhenOneIsDropped` is expected to fail.
