# W90. A trigger could give a write the right that was just revoked

**Found by.** A tester of an earlier fix.

**How it showed.** A trigger adds a post's author to the post's team, unless the author is a member. A member posted, and the membership was deleted after the rule was tested and before the trigger ran.
The trigger inserted it again, the write's [last judgement](W40-a-ban-stops-no-write-under-way.md) found that row, and the write was saved. So it was if the trigger updated the row back, or opened a board that had just been closed.

**Cause.** Since [W71](W71-an-owners-write-stalls-with-another.md), a write locked the rows that grant it only at its end. And the last judgement trusted the write's own rows.

**Fix** (internal/write/granted.go).

- An operation locks the rows that grant it at its check again, as in W17, but after its own row. That order is all that W71 needs.
- A row that many users rely on is locked only against deletion. So a rule that looks for one must hold at the end without the rows that the write has written, unless nobody has committed since the write began.
  Otherwise the write runs again firmly, and a real revocation fails its first check. This replaces the guess, from a write's operations, of whether it grants itself a right.

**Tests.** `TestAWriteCannotOutliveItsRightThroughATriggerThatGrantsItAgain` and `TestATriggerCannotMakeUpForABoardThatWasClosedMeanwhile`. Those of W17, W40, W70 and W71 are unchanged.

**Cost.** A row's `xmin` does not tell one that a trigger has counted in from one that it has changed back. So on a busy database, a write whose trigger counts in a shared row that grants it runs twice, and an insert whose
`BEFORE` trigger does so runs three times. Sequences skip accordingly, and the last run locks every granting row against change. Twelve users who wrote to two such boards saved about 3,300 writes in 5 s in place of 4,700, and with a `BEFORE`
trigger 2,900 in place of 4,800. None took half a second. A write whose rule reads a default, and whose `BEFORE` trigger changes the granting row, runs twice.

**What failed.** The first test for own rows called a volatile function, which brought back W70's plan. `levada.own` is now declared stable.

**What it left** was [W100](W100-a-trigger-lifted-the-ban.md) and [W102](W102-a-row-that-could-not-be-locked.md).
