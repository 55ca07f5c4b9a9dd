# K10. A client could change a column that an unusual key depends on

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** Under a rule with no list of columns, a client updated a column of a partition's own unique index or foreign key, of a partial unique index's condition, and of an exclusion constraint.

**The cause.** Such a rule allowed every column that Levada did not find in a key, and Levada looked only at the plain keys of the root table.

**The fix.** That of [S6](S6-rules-name-their-columns.md): a rule without a list is refused, and a client changes only what is listed. What depends on a column no longer matters.

**Tests.** `TestARuleThatDoesNotNameItsColumnsIsRefused` fails without the fix. `TestAClientChangesNoColumnThatAnyKindOfKeyDependsOn` has the four kinds of key.

**What it cost.** Nothing beyond S6.
