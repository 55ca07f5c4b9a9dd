# G80. A frozen row passed for the own of the transaction that had its writer's id again

**How it showed.** After a wraparound, `levada.own` is true of a frozen row whose `xmin` is the id of the write, or of a later transaction that is under way. That is about one transaction in 2^32 for each row.
The last judgement of a write that has banned its own user passes over the write's own rows. So it missed a ban of a team that committed during its last run, if the user's membership was such a row, and the write was saved.

**Found by.** The developer who fixed [G4](G4-writes-rejected-after-a-wraparound.md), by reading.

**Cause.** SQL shows a frozen row's old `xmin`, and not that the row is frozen.

**Fix** (`levada.look_back` and `levada.was_there`). A frozen row was visible before the write changed anything, and a row of the write's own was not. So that run opens a cursor at its start, which keeps that snapshot.
Each row of the cursor is a call of a stable function, which reads in the cursor's snapshot. The last judgement asks it about each row that seems to be the write's own, by that row's `ctid`.

Only a `not exists` that has a subquery of its own needs that. A frozen row that is a ban by itself has already failed the operation's check.
The other uses of `levada.own` are safe as they are. In a first run, a wrong yes only causes a second run. The test for a skipped row asks only about a version that is newer than the operation. And freezing clears an `xmax`.

**Test.** `TestAFrozenRowIsNotTakenForTheOwnOfTheTransactionThatHasItsIDAgain` moves the counter with `pg_resetwal`. It used to ask `levada.own`, which still cannot know. It now runs a whole write, which is saved without the fix.

**Cost.** That run under such a rule has one more statement, and holds a snapshot to its end. Its last judgement makes one lookup by `ctid` for each row of its own that it meets.
