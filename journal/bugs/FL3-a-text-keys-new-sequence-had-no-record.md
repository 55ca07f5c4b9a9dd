# FL3. A text key's new sequence had no record

**Found by.** An independent tester of the fixes to restores.

**How it showed.** A migration gave a text key its sequence, and a base backup was taken before the next insert. After its restore, the app inserted before Levada ran, and a queued edit of a lost row overwrote the new one.

**Cause.** A regression from the fix of [FG7](FG7-a-scan-kept-a-node-from-copying.md). `levada.reached` lacks the column until an insert, so `levada.highest_kept` takes the sequence's present value, which counts the new row as the backup's.

**Fix.** The backup lists such keys, and a write is judged by that list. [1500](../1500-a-backup-lists-its-computed-keys.md) has the design and its cost. A column is read in the background once it has become computed. Until then a row's age decides, and never the sequence.

**Tests.** `TestAComputedKeyThatIsNotOnRecordIsJudgedByItsRowsAge`.
