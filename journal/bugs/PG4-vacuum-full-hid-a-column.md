# PG4. `VACUUM FULL` hid a column whose default had been dropped

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** After `ADD COLUMN ... DEFAULT`, `DROP DEFAULT` and `VACUUM FULL`, queries of the column were refused for 4 to 5 s.

**Cause.** Any new file clears the column's stored default. The column's row and the file then both change, as after `ALTER ... USING`.

**Fix.** Levada looks for proof that no `ALTER TABLE` made the file ([1301](../1301-telling-upkeep-from-a-rewrite.md)).

**Tests.** `TestUpkeepThatGivesATableANewFileHidesNothing`, and for the opposite `TestARewriteIsNotTakenForUpkeep`.

**Cost.** None that we know of.

**What is left.** A rewrite for another column still backfills such a column, once. The catalog does not say which of the two was retyped.
