# CK30. The last id before a restore was given again

**Found by.** The black-box check, in its scene `dumps` without the event triggers (seed 1470128).

**How it showed.** Two saved writes, one just before a restore and one after it, got the same id. That happened 7 times in 19 restores.

**Cause.** A tailer that finds a table dropped delivers the commits since its last look without that table's rows. Their clients still learn the ids, from the ledger. The node took its marks only from rows, so it moved the sequence too little.

**Fix** (`Marks.noteResults`). For a table that has left its schema, a node also marks the ids in the writes' results.

**Tests.** `TestAnIDThatOnlyAWritesResultHasIsMarked`. The same 19 restores then gave no id twice.

**Cost.** After such a table is gone, and until it restarts, a node searches each changed row of the ledger for that name.
