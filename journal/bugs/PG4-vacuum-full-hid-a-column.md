# PG4. `VACUUM FULL` hid a column whose default had been dropped

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** After `ADD COLUMN ... DEFAULT`, `DROP DEFAULT` and `VACUUM FULL`, queries of the column were refused for 4 to 5 s.

**Cause.** Any new file clears the column's stored default. The column's row and the file then both change, as after `ALTER ... USING`.

**Fix.** Levada looks for proof that no `ALTER TABLE` made the file ([1301](../1301-telling-upkeep-from-a-rewrite.md)).

**Tests.** `TestUpkeepThatGivesATableANewFileHidesNothing`, and for the opposite `TestARewriteIsNotTakenForUpkeep`.

**Cost.** None that we know of.

**A second fix.** A rewrite for another column still backfilled such a column, since both rows in `pg_attribute` change. Postgres 15.20 even writes the rows of all later columns anew, which 15.18 and 18.6 do not.
But Postgres deletes the statistics of the retyped columns alone. So the event trigger now notes the columns that have kept theirs (`levada.unretyped`). `TestARewriteForOneColumnHidesNoOther` shows it.

**Weighed, and not built.** A retyped column's row is written by a later command than one whose default was only cleared. On 15.20 the later columns' rows are too.

**What is left.** There is no proof for a column without statistics, under an old snapshot, or without event triggers, where an `ANALYZE` may have come before the look. `TestAPolledRewriteForOneColumnHidesNoOther` is expected to fail.
For that reason `TestRewritingATableForAnUnsyncedColumnChangesNoSchemaWithoutTheEventTrigger` failed on 15.20. It now retypes a column that comes after the synced ones.
`TestHarmlessDDLChangesNoSchema` and `TestEveryMigrationIsFollowedWithinTheEpoch` failed there too, and now run `ANALYZE` first. `TestARewriteHidesNoLaterColumn` has the former statement of each of the three, and is expected to fail on 15.20.
