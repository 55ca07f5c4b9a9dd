# N31. Upkeep of one partition hid the whole table

**Found by.** An independent tester who reproduced what the journal and the manual admit.

**How it showed.** On Postgres 17, `VACUUM FULL` or `TRUNCATE` of an old partition emptied a list of new rows for 1.4 to 2.4 s.

**Cause.** Where a session can avoid the event triggers, a new file may mean that the partition was loaded while it was unlogged.

**Fix.** Levada looks for proof that no `ALTER TABLE` made the file, or that the stream has emptied the partition too ([1301](../1301-telling-upkeep-from-a-rewrite.md)).

**Tests.** `TestUpkeepThatGivesATableANewFileHidesNothing`, and for the opposite `TestARewriteIsNotTakenForUpkeep`.

**Cost.** None that we know of.

**A second fix.** A partition with no TOAST table that was truncated and filled again before the tailer looked still had its table backfilled. `levada.truncated` now knows such a file by its number.
`TRUNCATE` gives the table and its first index consecutive OIDs as their files' numbers, while a rewrite spends two OIDs in between. `TestReloadingANarrowPartitionHidesNothing` shows it.

**Weighed, and not built.** `relpages` shows that a file began empty, but an `ANALYZE` after the load erases that, and a partition that was emptied while unlogged looks the same.

**What is left.** There is no proof if another session takes an OID in that instant. Nor is there one on a server with a further tablespace, since moving a table and its index also takes consecutive numbers.
`TestReloadingANarrowPartitionBesideATablespaceHidesNothing` is expected to fail. The proof would be false only if, after an unseen rewrite and before the next look, the table and its index left a tablespace together and the last such tablespace was dropped.
Dropping a hash or default partition still has its table backfilled.
