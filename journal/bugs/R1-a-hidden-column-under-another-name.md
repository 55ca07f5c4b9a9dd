# R1. A hidden column was shown under another name

**Found by.** The review of search and column families.

**How it showed.** A family's rule hid `salary`. After `RENAME salary TO old_salary` and `ADD salary`, which is a common way to change a type, everybody who could read a row got `old_salary`. That was a documented exception.
The same followed from swapping two names, also between two families. A generated column that was computed from `salary` was shown once its source had been replaced in that way, or after `DROP EXPRESSION`.

**Cause.** A family goes by its columns' present names. The table is closed only while one of those is missing.

**Fix.** A table's note follows each guarded family's columns by their numbers, with the function that follows excluded columns ([U2](U2-renamed-excluded-column.md)). A column that has such values outside its family is left out,
with those that are computed from it, until that family has another list of columns. After a plain rename the table is closed as before, and the column stays in the copy, so that new rules need no backfill.

**Test.** `TestAHiddenColumnsValuesAreNotShownUnderAnotherName`.

**Cost.** To show such a column to all, list it in the family, apply that, and take it out again. A note has one more field.

**What is left.** A new column into which the app copies the values is synced. Only a list of `columns` can prevent that.
