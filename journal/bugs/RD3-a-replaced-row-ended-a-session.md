# RD3. Replacing the row that grants a session ended it

**Found by.** An independent tester of a cluster under faults.

**How it showed.** The app deleted a user's membership and inserted another in one transaction. A mutator that came meanwhile was answered `the session has ended`, and the client emptied its replica.

**Cause.** The mutator's test of the session locks the granting row. It waited for the deleted row and skipped it, and its snapshot lacked the new one. Row writes already knew that race.

**Fix.** If the locking test fails where the plain one holds, the write is tried again, as a row write is.

**Test.** `TestASessionWhoseRowIsReplacedHasNotEnded`. The tester's case showed in 0 of 24 rounds, against about 7 of 12.

**Cost.** A failing test evaluates the rule twice.
