# U2. An excluded column was sent under another name

**How it showed.** After `ALTER TABLE t RENAME password_hash TO password_digest`, every client that could read the rows got the values. Once that was mended, they still got them if the table was replaced
by one with the other name, or if the column was dropped and another added, which is how some tools rename.

**Cause.** `exclude` went by a column's present name, so the column looked new, and was backfilled and served.

**Fix.** The note follows an excluded column by its number (`levada.renamed`), also into a new epoch. If an excluded column goes, alone or with its table, the note keeps the names that were synced until then
(`levada.cleared`). No other column is served until the table has every excluded name again, or another list is applied.

**Test.** `TestAnExcludedColumnStaysUnsyncedWhenItIsRenamed`, and `TestNoColumnThatMayHaveAnExcludedOnesValuesIsServed` for swapped names, a replaced table and a replaced column.

**Cost.** After an excluded column is dropped, new columns of its table are left out, with a warning, until `exclude` is corrected.

**What is left.** A column that is added while the excluded one is still there is synced, whatever the app copies into it. Listing `columns` is the way to prevent that.
