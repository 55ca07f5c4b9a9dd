# UPG6. A new epoch forgot the names of tables that were not listed

**Found by.** An independent tester of releases.

**How it showed.** A table was taken out of the configuration and archived, a new epoch began, and another table was listed under its name. An offline device's write then overwrote a row of the new table, and nobody was asked. `f8299e67` had held it.

**Cause.** A new epoch deletes the notes of such tables. The design for names read only those, and no longer the shelved copy.

**Fix.** The epoch puts the latest names on the shelf, and a note without names takes them from there.

**Tests.** `TestANewEpochKeepsTheNamesOfATableThatIsNotListed`.

**Cost.** None.
