# FB1. The restore of a whole dump dropped the pending writes

**Found by.** An independent tester of the fixes for restores.

**How it showed.** With a function `api.list() RETURNS SETOF report`, all waiting writes ended as `unknown`.

**Cause.** The fix of OP3 took a table that is older than `levada.claim` for one that the dump lacked. But a dump makes a table early if an earlier function needs it.

**Fix.** A table on which a function or a type depends counts only if it is older than the schema `levada` itself.

**Tests.** `TestATableThatADumpMakesEarlyIsNotTakenForOneThatItLacks`.

**Cost.** If the restore leaves that schema in place, as with an earlier release's dump, such a table is not noticed when it really has stayed: e2e/known_fb1_test.go.
