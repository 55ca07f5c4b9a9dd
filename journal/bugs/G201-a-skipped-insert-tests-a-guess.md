# G201. A skipped insert tests a guess at a hidden row

[Entry 927](../0927-forbidden-when-the-rule-is-unsure.md) closed the first case below, and the last section has the remainder.

**How it shows.** Anybody may insert, only the owner may read, and a `BEFORE INSERT` trigger ignores duplicates. An insert of a hidden row's key is saved if its values are that row's, and `constraint` if not.
It is `forbidden` if the hidden row fails the rule for inserts.

**Found by.** A tester of the fixes of write rules. The last release has it too.

**Cause.** After a skip, the row with the given key is judged and compared without the read rule.

**What failed.** We answered `constraint` whenever the trigger had not changed that row and the user could not read its given columns. That closed the case above, but the next tester found two faults, and we undid it.

- Every insert that gives its key then depended on the tables of its read rule, and could stall: [G200](G200-inserts-waited-for-a-read-rule.md).
- With a trigger that changes the row only if the values differ, a right guess became `constraint` and a wrong one was saved. Both had been saved, so the fix made a new test of a guess.

To refuse every skip beside a hidden row would close both leaks, but breaks a merging trigger on a table that its writers cannot read.

**Test.** `TestASkippedInsertTestsNoGuessOfAHiddenRowsValues`.

## A merge that fails the rule

**How it showed.** A trigger changed the hidden row only if a value differed. A right guess was `skipped`. A wrong one was `forbidden`, since the changed row failed the rule for inserts.
So it went with a trigger that deletes the row, and with a `RULE` that merges.

**Fix** (internal/write/sqlgen/trespass.go). Such a change must not commit, and must not be told. So the write runs again without that insert, commits its other operations, and is `skipped` for either guess.
A sequence would show that further run. So every write that is skipped beside a hidden row is first rehearsed to its end, which also finds all such inserts at once.

**What we did not choose.** To judge the hidden row also when it is untouched tells whether it meets the rule. To take back every skip beside such a row loses what an honest trigger does elsewhere, such as counting duplicates.

**Tests.** `TestAMergeThatFailsTheRuleTestsNoGuessOfAHiddenRow`, which also compares the ids that the write has drawn, and `TestAMergeIntoAReadableRowMustPassTheRule`.

**Cost.** A write that is skipped beside a hidden row runs three times, and not two. What the trigger of an omitted insert did to other rows is taken back too. A user who reads those rows can notice that, as with any effect of a trigger that depends on a hidden value.
Likewise, the rehearsal's later operations see the trigger's change. If that makes one fail, as after a delete, the outcome is the same but a sequence has advanced differently.
