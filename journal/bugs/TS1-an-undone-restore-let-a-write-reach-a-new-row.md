# TS1. After a restore was undone, a queued write reached a new row (partly open)

**Found by.** An independent tester of restores.

**How it showed.** A dump was restored into a second database of the same server, and the names were swapped. A device queued an update of a row that was inserted there.
The original was swapped back and resumed, a new row got that id, and the update was saved on it. With the insert after `levada resume`, that was a regression of [1630](../1630-a-cut-that-lost-nothing.md).

**Cause.** The original had lost nothing of its own, so its cut was intact for the run's versions so far. But both databases share that run and its WAL, so those versions included the other database's.

**Fix.** A device's line names the latest cut that its node knew. If this database has no such cut, the device has followed another, and no cut is intact for it (`levada.cuts_since`).

**Test.** `TestAQueuedWriteReachesNoNewRowOnceARestoreIsUndone`.

**Cost.** One look-up for each line. A device that knows only the original's cuts is judged as before.

**What is open.** The original's seal fits, so nothing waits for `levada resume`, and rows from before that command count as having come through its cut. A client that names no cut is not told from the original's own.
A fix needs a cut from `levada.reached` as it was when the original was left. A tailer replaces that record as soon as it begins an epoch, and a tailer has no folder by which to know that the address has had another database. None was built.
`TestAnInsertBeforeAnUndoneRestoreIsResumedDoesNotCountAsTheOriginals` is expected to fail.
