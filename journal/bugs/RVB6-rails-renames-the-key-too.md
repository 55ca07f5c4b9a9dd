# RVB6. A table that was renamed along with its key, before levada resume, was not followed

**Found by.** An independent tester of the rules for names.

**How it showed.** A new table took its name, nobody was asked, and an older app overwrote that table's row. A column that was renamed and widened then lost its former name too.

**Cause.** A restored table was known only by its key's name, and a renamed column only by its place and its type.

**Fix.** A key counts only if its table came with the restore. Otherwise the table is the published one whose name the configuration lacks, and if several fit, a table that takes the name raises the question. A column counts as renamed if its row in the catalog has changed since the restore.

**Tests.** `TestATableIsFollowedThoughItsKeyIsRenamedAfterARestore`.

**What failed.** Several tables with the same columns that are all renamed then, with their keys, cannot be told apart. Their former names are lost.
