# OP40. An insert during a restore hid that the dump had omitted a table's rows

**Found by.** A test of our own guess about such dumps ([2042](../2042-a-dump-that-omits-rows.md)).

**How it showed.** A dump left out a synced table's rows, and the app inserted into that table before the restore had made its indexes. `levada resume` took the dump for whole, and a queued write reached a new row by an omitted row's id.

**Cause.** Nothing tells that row from one that the dump brought.

**Fix.** Unless the catalog shows that something is missing, `levada resume` changes nothing until it is given `--whole` or `--rows-only`. The guess is deleted ([3301](../3301-resume-asks-what-it-cannot-know.md)).

**Tests.** `TestEachKindOfRestoreHoldsTheWritesThatItMust`, `TestWritesWaitFromARestoreUntilResume`.

**Cost.** A script that restores a dump needs one of the flags. A tailer no longer lists a table at its first change.
