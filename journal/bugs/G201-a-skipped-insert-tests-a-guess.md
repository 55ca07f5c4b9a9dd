# G201. A skipped insert tests a guess at a hidden row

Closed by [entry 927](../927-forbidden-when-the-rule-is-unsure.md). The rest of this entry is from before that.

**How it shows.** Anybody may insert, only the owner may read, and a `BEFORE INSERT` trigger ignores duplicates. An insert of a hidden row's key is saved if its values are that row's, and `constraint` if not.
It is `forbidden` if the hidden row fails the rule for inserts.

**Found by.** A tester of the fixes of write rules. The last release has it too.

**Cause.** After a skip, the row with the given key is judged and compared without the read rule.

**What failed.** We answered `constraint` whenever the trigger had not changed that row and the user could not read its given columns. That closed the case above, but the next tester found two faults, and we undid it.

- Every insert that gives its key then depended on the tables of its read rule, and could stall: [G200](G200-inserts-waited-for-a-read-rule.md).
- With a trigger that changes the row only if the values differ, a right guess became `constraint` and a wrong one was saved. Both had been saved, so the fix made a new test of a guess.

To refuse every skip beside a hidden row would close both leaks, but breaks a merging trigger on a table that its writers cannot read.

**Test.** `TestASkippedInsertTestsNoGuessOfAHiddenRowsValues` is expected to fail.
