# O309. The status said that all was well while a table was closed

**How it showed.** A migration renamed a column that a rule reads, or dropped a primary key; or a table was applied that the nodes' role may not publish. No client could read that table, and `levada status` printed "All is well".

**Found by.** A tester of the operator's tools.

**Cause.** Only the log was told of these.

**Fix.** The status checks the stored configuration's tables as a new epoch would, and the rules against the schema of the node that is asked. The test is `TestTheStatusNamesATableThatAMigrationHasClosed`.

**Cost.** One more connection and two queries for each status. It also fails while a rule waits for its column's backfill, and while a table is served that the role could not publish again.
