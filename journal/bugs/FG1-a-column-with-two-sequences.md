# FG1. A column with two sequences made `levada resume` fail

**Found by.** An independent tester of restores.

**How it showed.** A serial column's default was pointed at another sequence. After a dump's restore, the command failed with a duplicate key. After a restore of files, queued edits of the backup's rows were rejected.

**Cause.** `levada.numbered` gave the column once for each sequence, and the idle one seemed to have been set back.

**Fix.** It gives each column once, and prefers the default's sequence to the owned one.

**Tests.** The case "two sequences" of `TestABackupKnowsItsIDsWhateverHappensToItsRows`.

**Cost.** Of two sequences in one default, only the older is followed.
