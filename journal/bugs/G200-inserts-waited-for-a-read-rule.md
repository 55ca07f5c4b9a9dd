# G200. Inserts waited for a table that only their read rule names

**How it showed.** A lock of 6 s on such a table stalled inserts for as long, where they had taken 55 ms. If Levada's role could not read that table, they were rejected.

**Found by.** A tester of the attempt to fix [G201](G201-a-skipped-insert-tests-a-guess.md), which caused it. It was never released.

**Cause.** That attempt put the read rule into a statement of every insert that gives its key, also in tables with no trigger.

**Fix.** The attempt is undone, so G201 is open.

**Test.** `TestAnInsertWaitsForNoTableOfItsReadRule`.
