# W151. Under a publication of all tables, an update's stand-in could not be updated

**How it showed.** `levada.with_triggers` made no row for an update, if the app had a publication `FOR ALL TABLES`, and a trigger read `TG_TABLE_NAME` or Levada's role could make no temporary table.
So an update that only its trigger made allowed would be told `forbidden` for a broken constraint.

**Found by.** A tester of the fixes of write rules, by reading.

**Cause.** Such a [stand-in](D6-a-trigger-made-the-insert-allowed.md) was an ordinary table in a schema of its own. The publication took it in, and Postgres refuses to update a published table that has no replica identity.

**Fix.** It is an unlogged table, which no publication has.

**Test.** `TestAStandInIsInNoPublication` fails without the fix.

**Cost.** None.
