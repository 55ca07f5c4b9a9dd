# G301. A table's Postgres rule has valid writes rejected (open)

**Found by.** A tester.

**How it shows.** With a `DO ALSO` rule on updates, every upsert is rejected as `bad_write`. With `ON DELETE DO INSTEAD UPDATE`, so is every delete. If the key's columns also have a `DEFERRABLE` unique constraint, an upsert of a new row is rejected as `constraint`.

**Cause.** An upsert is an `UPDATE` in a `WITH` and an `INSERT ... ON CONFLICT`, and a delete has `RETURNING`. Postgres allows none of those with such rules, nor `ON CONFLICT` with such a constraint.

**Not tried.** A fix needs a second form of each statement, with its own handling of races and of the write rule. The client is told of the rejection, and a trigger does what these rules do.

**Test.** `TestATableWithAPostgresRuleIsWritten`, which is expected to fail. It does not have the deferrable constraint.
