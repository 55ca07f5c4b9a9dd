# FT3. A copied database trusted its sequences

**Found by.** An independent tester of the fixes to restores. `f057d1b2` has it too.

**How it showed.** A copy made by `CREATE DATABASE … TEMPLATE` took the database's place, and the app inserted before `levada resume`. A queued edit of a lost row overwrote the new one.

**Cause.** The copy's tables keep their OIDs. So the resume took each for a table that had stayed, and counted all that its sequence had given as kept. Postgres had not restarted, so no run had ended in a cut.

**Fix** (`copiedSQL`). If the database is another, no table was replaced, and nothing proves `pg_upgrade`, the resume first makes a cut from the copy's own `levada.reached`, as for any backup of files.

**Test.** `TestADatabaseThatWasCopiedFromATemplateKnowsItsIDs`, for a plain id, a computed key and an unsynced table.

**Cost.** One more row of `levada.cut`. A copy that lost nothing is judged by that record too, so FB9 and RS5 now apply to it.
