# K9. Two migrations of one table could deadlock in the event trigger

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** One of them failed to make its note, which ended the epoch.

**Cause.** The trigger held the note's row and waited for the table, to print the predicates of its partial indexes. The other migration held the table and waited for the row.

**Fix.** A note never waits for the table. It keeps the former predicates, and the reconciler makes another note a second later, as it already did without the event trigger.
A migration that still cannot write its note, as under `REPEATABLE READ` after another's, names the table in the published `levada.unnoted`. That table is hidden from that commit, noted, and backfilled.

**Test.** `TestTwoMigrationsOfOneTableAtOnceEndNoEpoch`, `TestAMigrationThatCannotBeNotedCostsOnlyItsTable`.

**Cost.** A new partial index may be built as a whole one first.

**What is left.** A migration holds the note's row until it commits. So two transactions that alter the same tables in opposite orders can still deadlock, even if their own locks would not conflict.
If Postgres ends the trigger's wait, that costs a backfill; if the app's, its migration fails.
That was [K13](K13-levada-made-two-migrations-deadlock.md), which is fixed.
[The insert that was told `forbidden` for a constraint](K9-a-constraint-was-told-as-forbidden.md) is another matter.
