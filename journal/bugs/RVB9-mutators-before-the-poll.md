# RVB9. Without event triggers, mutators that followed a swap were saved in the other column

**Found by.** An independent tester of the rules for names.

**How it showed.** 9 of 730 mutators, in three swaps that nobody answered.

**Cause.** A mutator's commit went by the table's note, which comes only with the next poll. The mutators that had waited for the migration's lock ran before that.

**Fix.** Without event triggers, the commit compares the catalog with the notes of the tables that it has locked.

**Tests.** `TestAMutatorWaitsForAPassedNameThoughNoTailerHasNotedIt`.

**Cost.** About 0.3 ms for each mutator's transaction, without event triggers.
