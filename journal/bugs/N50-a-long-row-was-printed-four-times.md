# N50. The status was slow to name a row that is too long

**Found by.** CI, in `TestARowThatIsTooLongIsNamedAndAwaited`, which was then only given cores of its own.

**How it showed.** After 90 s the status had not named the row. That run's logs are gone, so we cannot say which of two causes it met.

**Cause.** To measure the row, a backfill had Postgres print it four times: 120 values of 30 MiB for a row of 30. The expression printed all values to see whether to look closer, and again to look, and the statement had it twice.
Also, the status asked for stuck backfills last, in what three other questions had left of 6 s. It ignored a timeout, and could then say "All is well".

**Fix.** The first long value ends the first look, and the statement has the expression once. That is 31 values. The status asks for stuck backfills first, and says so if no answer comes.

**Tests.** `TestABackfillPrintsARowThatIsTooLongOnlyOnce` counts the values. `TestAStatusThatCannotLearnWhatBackfillsWaitForSaysSo` has the timeout. Both failed before.

**Cost.** A backfill makes the text of each row's key. The first test keeps its cores, since Postgres still prints gigabytes in it.
