# O33. A restore brought back an excluded column, and clients were sent it

**How it showed.** `password` was excluded, then dropped, then taken out of `exclude`. An older dump without the schema `levada` was restored, and every client was sent the passwords.

**Found by.** A tester of the fix of O3, whose entry names this gap.

**Cause.** Nothing remembered the name, so the restored column was a new one.

**Fix.** A table's note keeps, under `dropped`, the names that have been excluded and that the table lacks. A tailer carries them into a new installation. If a table with another OID has one of those names, that column is withheld as a renamed one is, with the same warning. A column of that name that a migration adds to the same table is new, and is synced.

Withholding every column that a restore brings back lost: going back from a deploy that dropped an ordinary column needs that column.

**Test.** `TestARestoreSyncsNoColumnThatWasExcludedUntilItWasDropped`.

**Cost.** A note has one more field. A migration that makes a table anew, with a column of such a name, has it withheld until `exclude` changes. Names that left `exclude` before this release are not known. Nor are any to a process that starts on a database without the schema `levada`: that is a first start, and goes by its own configuration alone.
