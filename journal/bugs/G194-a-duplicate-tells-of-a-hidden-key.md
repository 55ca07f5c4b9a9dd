# G194. A duplicate tells a hidden key from a missing one

Closed by [entry 927](../0927-forbidden-when-the-rule-is-unsure.md). The rest of this entry is from before that.

**Found by.** A tester of the fixes of write rules. The same report had [G201](G201-a-skipped-insert-tests-a-guess.md).

**How it showed.** The rule holds as the row is given, but a trigger overwrites its column, so the user can write no row. An upsert that also gave a taken unique value was `forbidden` for a hidden key, and `constraint` for a missing one.
A plain insert told the same, the other way round.

**Cause.** The check passes by the given values, so a failed constraint was told as it is. The conflict on the key comes before that constraint.

**Fix.** When the statement that makes a row fails, for whatever reason, the node asks the catalog whether a trigger may set a column that the rule reads. If so, the write runs again, and its check puts the row through
[a stand-in](D6-a-trigger-made-the-insert-allowed.md). If the row that comes out fails the rule, the operation counts as unchecked, and any failure is told as `forbidden`. The stand-in decides only what is told, never what is saved.

**Tests.** `TestADuplicateTellsNoStrangerWhetherAnUpsertsRowIsHidden` also counts the trigger's runs, which are the same for each key and value. `TestAUserWhomATriggerLetsInIsStillToldOfAConstraint` and `TestADuplicateRunsOnceIfNoTriggerSetsWhatItsRuleReads` guard ordinary use.

**Cost.** A failed insert or upsert takes one more query if its rule reads any column. On a table with such a trigger it also runs again, with a temporary table that counts against its user's quota.

**What is left.** Where no stand-in can be made, the constraint is told as before. The other choice would tell every honest user of such a table `forbidden` for a broken constraint.
`TestADuplicateTellsNoStrangerOfAHiddenKeyWithoutAStandIn` is expected to fail.
