# FR3. A row's kind was overruled by the rest of its write (open as FQ3)

**Found by.** An independent tester of the fixes.

**How it showed.** Despite a fix for [FQ3](FQ3-another-table-had-a-lost-key.md), a queued note with `kind = 'bill'` stored a lost bill's key. It was enough that the same write updated the offer with that key or added a note on it, that the note's title had that text like an older note's, or that the kind was an integer.

**Cause.** `levada.is_in_use` was given the names of the whole write, matched only by their text. Only texts counted as kinds.

**Why it is open.** That fix was reverted for [FR4](FR4-an-unchanged-target-was-rejected.md), so these are cases of FQ3 and share its test. Another attempt should record each name's operation and column, and compare kinds as JSON scalars.
