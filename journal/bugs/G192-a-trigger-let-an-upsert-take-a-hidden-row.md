# G192. An upsert took over a hidden row, if a trigger dealt with its taken key

**How it showed.** Only its owner could read or write a row. A `BEFORE INSERT` trigger merged a new row into the one with its key, or deleted that one. A stranger's upsert of the key was saved, and the row was then the stranger's.
With a trigger that ignores duplicates, the answer told whether a guess of the hidden values was right.

**Found by.** A tester of [the fix of G120](G120-a-sequence-told-of-an-upserts-hidden-row.md), which caused it. No release had it.

**Cause.** The check forgot the hidden row, and counted on `ON CONFLICT` to meet it. After such a trigger there is no conflict.

**Fix.** The check notes the hidden row in a setting, and the statement after the change refuses the upsert if that is set, whatever has happened meanwhile.
So there are two cases. If the check finds no hidden row, the upsert runs as it did before G120's fix. If it finds one, the upsert is never saved.
The note is made from the check's final verdict, and not where the row is read, since Postgres reads a row twice if it changes while its lock is awaited.

**Test.** `TestAnUpsertOfAHiddenRowIsForbiddenThoughATriggerAvoidsTheConflict` fails without the fix.

**Cost.** One more setting for an upsert that finds no row of its own. The triggers still run for a hidden row, and are undone. If one raises an error, the upsert is told what an insert of the same values would be told.
