# TP5. A restored table that no copy had was synced with every column

**Found by.** An independent tester of restores.

**How it showed.** A table without a list was dropped by mistake, and brought back by a dump without the schema `levada`. Clients then got a column that had been waiting.

**Cause.** A node's copy that knew any closed table opened them all. For a table that the copy lacked, the test of each column was NULL, so none was withheld.

**Fix.** A copy speaks only for the tables that it has. Any other stays closed until it gets a list, and the status says so.

**Test.** `TestARestoredTableThatNoCopyHasStaysClosedUntilItHasAList`.

**Cost.** Such a table needs a list and a `levada apply`.
