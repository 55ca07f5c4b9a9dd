# O21. A migration that went on without its note could not swap a primary key

**How it showed.** While another migration of the table was open for over 5 s, one that dropped the primary key, updated the table and added a new key failed: the table "does not have a replica identity".

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** The trigger takes a table that has lost its key out of the publication. It went by the note's shape, so K13's fix skipped that step when it made no note.

**Fix.** `levada.unpublish_keyless` goes by the catalog, and is called in either case. Since [O22](O22-two-migrations-stopped-all-sync.md), the usual case waits for its note again.

**Test.** `TestAMigrationThatGoesOnUnnotedCanSwapAKeyAndHoldsUpNoDelivery`.

**Cost.** The trigger reads a changed table's shape once more.
