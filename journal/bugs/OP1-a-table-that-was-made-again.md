# OP1. A queued update reached a new row in a table that the backup lacked

**Found by.** An independent tester of restores.

**How it showed.** After a restore to before a release, the migration ran again. The table's first row got id 1 again, and a queued update of the lost row was saved on it.

**Cause.** Nodes move sequences once, before their new copy, and that sequence did not exist then.

**Fix.** [A write carries its basis](../1320-a-write-carries-its-basis.md). A table that has no row from before the cut has no id that came through it.

**Tests.** `TestAWriteFromALostHistoryDoesNotReachATableThatIsMadeAgain`.

**Cost.** See entry 1320. Such a sequence is still not moved.
