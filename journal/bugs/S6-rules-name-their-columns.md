# S6. Under a rule with no list of columns, a user could set its own credits, or lift its own suspension

**Found by.** The review of b9051ec.

**How it showed.** With `write: it is mine` on a table of accounts, a user set its own `credits`. It could also delete its row and insert it again, which put `suspended` back to its default.

**The cause.** A rule without a list allowed every column that did not look dangerous. Levada judged that by what rules and keys read, and by words in the column's name, such as "admin".
It cannot know what a column means. The guard against a delete and a new insert was switched off as soon as `insert` had a list, though a list does not prevent a reset.

**The fix.** The guessing is gone, with its lists of words. A rule that allows an insert or an update must have `columns`: a list, or `"all"`. `serve`, `apply` and `doctor` refuse one that has neither.
If an older release has stored such a rule, it counts as one that a migration has broken, so the table's writes wait until good rules are applied, and none is lost.

`write` no longer grants a delete if an insert is allowed and the two together would reset an unlisted column that a rule reads. In a table whose whole primary key a rule compares with a claim,
each row is a user, and there every unlisted or unsynced column counts. The app allows such a delete by giving `delete` a condition.

**What lost.** Guarding every unlisted column of every table would have rejected ordinary deletes, such as of a to-do with a `created_at` default, and would have begun to do so after any added column.
So a column that only the backend reads, in a table that is not one of users, can still be reset by whoever may delete the row and insert it.

**Tests.** `TestARuleThatDoesNotNameItsColumnsIsRefused`, `TestADeleteResetsNothingThatItsUserGainsBy` and `TestWritesWaitUnderAStoredRuleWithNoColumns`.
The tests of the former defaults now give lists, and make the same attacks. `TestTheShortWriteRuleGrantsOnlyPlainContent` became `TestTheWriteRuleGrantsOnlyListedColumnsAndHarmlessDeletes`.
The test that started Tallyboard's workload with its bare rules is gone, since those are refused; `TestTallyboardsMembersCannotForgeAnIssue` makes the same two attacks.

**What it cost.** Every configuration that had a `write` rule without both lists must be changed. Some deletes that were allowed are rejected until `delete` has a condition; `levada doctor` names them.
The lab says `"all"` for a workload's table that its clients never write with that verb, and the workloads' folders are unchanged.

**What an attack found (S23).** The reset still worked through a cascade: a user deleted the row that its row of credits refers to, and inserted both again. A delete that only `write` grants now cascades into no table
where that would reset such a column, even if that table has a condition of its own for deletes, since nothing judges a cascade by it. See `TestACascadeResetsNothingThatItsUserGainsBy`. An upsert resets nothing: it sets only the columns that it gives.

A second attack deleted a list with its items, which is saved, though the items have unlisted and unsynced columns. A team whose members have a `role` that a rule reads and `insert` does not list is rejected until the team's `delete` has a condition, as the error says.
