# U2. An excluded column was sent under another name

**Found by.** The review of b9051ec.

**How it showed.** After `ALTER TABLE t RENAME password_hash TO password_digest`, every client that could read the rows got the values. Once that was mended, they still got them if the table was replaced
by one with the other name, or if the column was dropped and another added, which is how some tools rename.

**Cause.** `exclude` went by a column's present name, so the column looked new, and was backfilled and served.

**Fix.** The note follows an excluded column by its number (`levada.renamed`), also into a new epoch. If an excluded column goes, alone or with its table, the note keeps the names that were synced until then
(`levada.cleared`). No other column is served until the table has every excluded name again, or another list is applied.

**Test.** `TestAnExcludedColumnStaysUnsyncedWhenItIsRenamed`, and `TestNoColumnThatMayHaveAnExcludedOnesValuesIsServed` for swapped names, a replaced table and a replaced column.

**Cost.** After an excluded column is dropped, new columns of its table are left out, with a warning, until `exclude` is corrected.

**Three more ways,** each of which served the excluded values:

- One migration dropped `v`, renamed `hash` to `v` and added `hash`. The same names in the same order were taken for a restore. A restore never raises a column's number, so a higher one now rules that out.
- The column was renamed, and another given its name, while the table had another name. A note of a missing table now keeps the last shape that it had.
- Without the event trigger, a column was dropped, and two later ones swapped names around an update. The excluded one then had the name and the place that the other had before the drop. A column that has moved
  between two notes is now trusted only if the stream's whole list of columns is that of one of them. So writes between two steps of a migration that drops a column can cost the later columns a backfill.

The tests are `TestAnExcludedColumnIsFollowedWhenTheNamesMoveOnByOne`, `TestAnExcludedColumnIsFollowedWhileItsTableHasAnotherName` and `TestAnExcludedColumnIsNotTakenForTheOneThatHadItsPlace`.

**What is left.** A column that is added while the excluded one is still there is synced, whatever the app copies into it. Listing `columns` is the way to prevent that.
