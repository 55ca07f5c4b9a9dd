# G194. A duplicate tells a hidden key from a missing one (open)

**Found by.** A tester of the fixes of write rules. The last release has it too. The same report had [G201](bug-G201-a-skipped-insert-tests-a-guess.md).

**How it shows.** The rule holds as the row is given, but a trigger overwrites its column, so the user can write no row. An upsert that also gives a taken unique value is `forbidden` for a hidden key, and `constraint` for a missing one.

**Cause.** The check passes by the given values, so a failed constraint is told as it is. The conflict on the key comes before that constraint.

**No fix has been built.** One could leave every insert unchecked whose rule reads a column that a trigger may set. Each honest user's broken constraint on such a table would then need a stand-in,
and read `forbidden` wherever [none can be made](bug-D6-a-trigger-made-the-insert-allowed.md). That trades this leak for wrong answers in ordinary use.

**Test.** `TestADuplicateTellsNoStrangerWhetherAnUpsertsRowIsHidden` is expected to fail.
