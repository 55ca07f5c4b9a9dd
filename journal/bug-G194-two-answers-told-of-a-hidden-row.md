# G194. Two answers told of a hidden row (narrowed)

**Found by.** A tester of the fixes of write rules. The last release has both.

## A skipped insert tested a guess (fixed)

**How it showed.** Anybody could insert, only the owner could read, and a `BEFORE INSERT` trigger ignored duplicates. An insert of a hidden row's key was saved if its values were that row's, and `constraint` if not.
It was `forbidden` if the hidden row failed the rule for inserts.

**Cause.** After a skip, the row with the given key was judged and compared without the read rule.

**Fix.** If the trigger has not changed that row, and the user may not read its given columns, the answer is always `constraint`, as for a taken key without the trigger.

**Test.** `TestASkippedInsertTestsNoGuessOfAHiddenRowsValues` fails without the fix.

**Cost.** In a table that its writers cannot read, an exact duplicate that a trigger skips is now rejected, as any other duplicate was.
An insert that gives its key now has the read rule in one statement, as an update has. The rule is tested only after a skip, but its tables are locked against migrations.

## A duplicate tells a hidden key from a missing one (open)

**How it shows.** The rule holds as the row is given, but a trigger overwrites its column, so the user can write no row. An upsert that also gives a taken unique value is `forbidden` for a hidden key, and `constraint` for a missing one.

**Cause.** The check passes by the given values, so a failed constraint is told as it is. The conflict on the key comes before that constraint.

**No fix has been built.** One could leave every insert unchecked whose rule reads a column that a trigger may set. Each honest user's broken constraint on such a table would then need a stand-in,
and read `forbidden` wherever [none can be made](bug-D6-a-trigger-made-the-insert-allowed.md). That trades this leak for wrong answers in ordinary use.

**Test.** `TestADuplicateTellsNoStrangerWhetherAnUpsertsRowIsHidden` is expected to fail.
