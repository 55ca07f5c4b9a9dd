# FL3. A text key's new sequence had no record

**Found by.** An independent tester of the fixes to restores.

**How it showed.** A migration gave a text key its sequence, and a base backup was taken before the next insert. After its restore, the app inserted before Levada ran, and a queued edit of a lost row overwrote the new one.

**Cause.** A regression from the fix of [FG7](FG7-a-scan-kept-a-node-from-copying.md). `levada.reached` lacks the column until an insert, so `levada.highest_kept` takes the sequence's present value, which counts the new row as the backup's.

**Why it is open.** No repair was tried. Parsing the column would bring back FG7 for a large synced table. The record would have to be made at the migration.

**Tests.** `TestAQueuedWriteReachesNoNewRowByATextKeyThatHasJustGotItsSequence`, which is expected to fail.
