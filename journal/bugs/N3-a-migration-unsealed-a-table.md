# N3. After `resume --migrated`, the restore of a table went unnoticed

**Found by.** The journal admitted it, and an independent tester of the records reproduced it.

**How it showed.** A migration replaced a table that only mutators write. Its restore then stopped no write, and a new row got a lost id.

**Cause.** `--migrated` forgot that clients had written the table, so that a nightly swap would stop the writes only once.

**Fix.** It no longer forgets.

**Tests.** `TestATableThatAMutatorWroteStaysSealedAfterAMigration`, which replaces the test of the forgetting.

**Cost.** A table that a client has ever written needs `levada resume --migrated` after each swap, as the manual already said.
