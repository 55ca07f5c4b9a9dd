# N31. Upkeep of one partition hid the whole table

**Found by.** An independent tester who reproduced what the journal and the manual admit.

**How it showed.** On Postgres 17, `VACUUM FULL` or `TRUNCATE` of an old partition emptied a list of new rows for 1.4 to 2.4 s.

**Cause.** Where a session can avoid the event triggers, a new file may mean that the partition was loaded while it was unlogged.

**Fix.** Levada looks for proof that no `ALTER TABLE` made the file, or that the stream has emptied the partition too ([1301](../1301-telling-upkeep-from-a-rewrite.md)).

**Tests.** `TestUpkeepThatGivesATableANewFileHidesNothing`, and for the opposite `TestARewriteIsNotTakenForUpkeep`.

**Cost.** None that we know of.

**What is left.** A partition with no TOAST table that is truncated and filled again before the tailer looks still has its table backfilled. So does dropping a hash or default partition.
A migration of the table within 5 s of such a truncation, with or after the refill, has the same effect.

**What failed.** `TRUNCATE` gives a table and its first index consecutive file numbers, while a rewrite spends two OIDs in between. A fix that took this for proof gave wrong rows ([FO1](FO1-a-move-passed-for-a-truncation.md)), and was undone.
`relpages` shows that a file began empty, but an `ANALYZE` after the load erases that, and a partition that was emptied while unlogged looks the same.
