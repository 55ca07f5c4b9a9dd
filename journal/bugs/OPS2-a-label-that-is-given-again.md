# OPS2. A queued write stored another value after enum labels were renamed

**Found by.** An independent tester of the operator's procedures.

**How it showed.** `done` became `closed`, and `open` became `done`. A queued `done` was saved as what had been `open`.

**Cause.** Only tables and columns had a record of names.

**Fix.** Labels have the same record and the same question ([3100](../3100-when-a-name-passes-on-ask.md)). A label's rename takes no lock on the table, so each write that gives a label also compares the enum's labels with its node's.

**Tests.** `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`, `TestANodeThatHasYetToHearOfAMigrationWritesNothingByItsNames`.

**Cost.** One more statement, in the same round trip, for a write that gives a label.
