# O37. An excluded column leaked after a second restore

**How it showed.** A restore brought back a dropped `password`, which stayed unsynced. The column was dropped again, the dump was restored again, and clients were sent the passwords. So they were at the first restore, if the column had been renamed before it was dropped.

**Found by.** A tester of the fix of O33.

**Cause.** A table's note remembered a dropped name only if that was in `exclude`. A column that is withheld under another name, or after a restore, is in the note's list `renamed`.

**Fix.** Those names are remembered too. `TestARestoreSyncsNoExcludedColumnThatWasRenamedAndThenDropped` shows it.

**Cost.** As for O33: a migration that makes the table anew with such a name has that column withheld.
