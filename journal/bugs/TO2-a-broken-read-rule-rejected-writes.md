# TO2. A broken read rule had valid writes rejected

**Found by.** An independent tester of the operator's tools.

**How it showed.** A migration renamed a column that only a read rule uses. Until `levada apply`, each update of a whole row was rejected as `forbidden`.

**Cause.** A write compares the columns that it may not change only if its user may read them, and a broken read rule is false. Writes waited only for broken write rules.

**Fix.** Writes wait while any read or write rule of their table is broken, as the manual says.

**Test.** `TestWritesWaitWhileTheirTablesReadRuleIsBroken`.

**Cost.** A write that would not have needed the read rule waits too.
