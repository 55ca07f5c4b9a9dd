# FB1. The restore of a whole dump dropped the pending writes

**Found by.** An independent tester of the fixes for restores.

**How it showed.** With a function `api.list() RETURNS SETOF report`, all waiting writes ended as `unknown`.

**Cause.** The fix of OP3 took a table that is older than `levada.claim` for one that the dump lacked. But a dump makes a table early if an earlier function needs it.

**Fix.** A table on which a function or a type depends counts only if it is older than the schema `levada` itself.

**Tests.** `TestATableThatADumpMakesEarlyIsNotTakenForOneThatItLacks`.

**The fix's own bug.** If the restore left that schema in place, as with an earlier release's dump, such a table was not noticed when it really had stayed, and a mutator was applied twice.
In a schema that has stayed, the table now counts unless it has indexes and all are newer than `levada.claim`, since a dump makes indexes last. See `TestAWriteToAFunctionsTableThatTheDumpLacksIsNotAppliedAgain`.

**Cost.** In such a restore, an early table without any index counts as lacking. Since [CK3's fix](CK3-a-dump-without-an-unsynced-table-drops-writes.md), that costs only the sent writes to that table.
