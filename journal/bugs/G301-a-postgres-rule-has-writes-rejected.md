# G301. A table's Postgres rule has valid writes rejected

**Found by.** A tester.

**How it showed.** With a `DO ALSO` rule on updates, every upsert was rejected as `bad_write`. With `ON DELETE DO INSTEAD UPDATE`, so was every delete. If the key's columns also had a `DEFERRABLE` unique constraint, an upsert of a new row was rejected as `constraint`.

**Cause.** An upsert is an `UPDATE` in a `WITH` and an `INSERT ... ON CONFLICT`, and a delete has `RETURNING`. Postgres allows none of those with such rules, nor `ON CONFLICT` with such a constraint.

**Fix.** When Postgres refuses a statement for its form, the write runs again with plain statements for that table (internal/write/plain.go). No other write changes.
An upsert is then an `UPDATE` if its check has found and locked the row, and otherwise an `INSERT`. Each judges the written row in its `RETURNING`, as an update or an insert does.
A row that came meanwhile fails the `INSERT`, and the write runs again, twice at most. A hidden row fails it too, which is told as `forbidden`.
A delete judges the locked row in a statement of its own, and then deletes it with no `RETURNING`. If the row is untouched afterwards, the write is rejected as when a trigger skips it.

**Tests.** `TestATableWithAPostgresRuleIsWritten` and `TestAPostgresRuleLetsNoWritePastItsWriteRule`.

**Cost.** Each such write first fails once for each such table, which Postgres logs. A rule's `NOTIFY` is sent even for the statement of an upsert that changes no row.

**What is left.**

- A rule `INSTEAD` of inserts or updates forbids their `RETURNING`, which is the only sure sight of the written row, so those are still rejected. `TestATableWithARuleInsteadOfUpdatesIsWritten` shows that, and is expected to fail.
- The rest is from reading the code, and has no test. A mutator's `tx.upsert` still uses `ON CONFLICT`. A plain upsert whose key a trigger changes to that of a stored row is rejected as `constraint`.
- With the deferrable constraint, an upsert runs again only once its write rule is known to hold, since a further run would tell a stranger that no row has the key. It stays `forbidden` if that needs a default which the client could not give.

**Later.** If Postgres refuses `RETURNING` too, the change runs without it, and is judged by the row that has its key afterwards. The test passes. An insert that leaves its key to Postgres cannot be found again, and is a stated limit, as are the other two cases.

**An insert with a serial key.** An independent tester of the project's records showed that such an insert works in SQL beside a rule `INSTEAD` of inserts, and was rejected.
It now draws its id from the column's sequence first, so its row can be found and judged afterwards. `TestPostgresMakesAnIDBesideARuleInsteadOfInserts` shows that.
By the code, it is still rejected if the column does not own its sequence, or the write rule reads a column that the insert leaves out. Postgres refuses the two upserts above in plain SQL as well.

**Any default.** Such an insert now draws the defaults of its whole key, and of each column that its rule reads, and is then checked and run as if it had given them (internal/write/sqlgen/drawn.go).
That replaces the special case for serial ids, and costs two more statements. `TestDefaultsAreJudgedWhereAnInsertCannotReturnThem` shows it, and that a default which counts is drawn once.

**Values that a trigger makes, and generated ones.** Those cannot be given. To judge the stored row afterwards would let the row, or what its triggers insert, vouch for itself.
So such a write runs again, makes its row in a try that is undone, and judges that (internal/write/sqlgen/foreseen.go). The stored row must then have the same values. internal/write/foreseen_test.go shows that. It costs a temporary table and a few runs of the triggers for each operation.

**What stays open.** A key that a trigger makes or Postgres generates, and a value that differs in each run: internal/write/known_triggers_test.go.
Postgres reports only `INSERT 0 1`, whether the trigger has drawn a row that meets the rule or one that does not. Only a scan of the whole table for the transaction's rows could find it, and a differing value could be judged only afterwards.
