# APP1. A guessed version in a write's second operation hid another user's edit

**Found by.** An independent tester of apps.

**How it showed.** One write had two updates of a row, and the second gave `version + 1`, which a trigger overrides. The next conditional edit replaced Bob's report.

**Cause.** The first operation had left the write's step, and the second did not mark that as a guess.

**Fix.** It marks the step.

**Tests.** `TestAGuessInALaterOperationMatchesNoOtherUsersVersion`.

**Cost.** None.
