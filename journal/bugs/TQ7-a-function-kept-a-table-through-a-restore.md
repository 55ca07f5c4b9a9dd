# TQ7. A function kept a table through a restore

**Found by.** An independent tester of the operator's tools.

**How it showed.** After an earlier release's dump was restored in place, `levada.sealed` had no key. Beside a publication of all tables, `levada resume` then failed every time.

**Cause.** `levada.seal_parts`, which that dump lacks, took the table's row type. So the restore dropped the key but not the table, and loaded the rows a second time.

**Fix.** The function takes a `record`. The upgrade mends a table that has already lost its key in this way.

**Tests.** `TestNoNewFunctionKeepsAnEarlierReleasesTableFromBeingDropped` covers every function and table. `TestAnUpgradeMendsASealThatARestoreLoadedTwice`.

**Cost.** None.
