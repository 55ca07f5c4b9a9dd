# RVB7. A name passed on unasked if its table or enum was replaced in the same transaction

**Found by.** An independent tester of the rules for names.

**How it showed.** A label was renamed, and the enum made anew with that label for something else. The rule stayed open, and a user read a hidden row.

**Cause.** Each note went on from the last commit, and a copy took over by the names as they had been then.

**Fix.** A migration's notes keep a trail of its renames, and a copy takes over by the names as they are by then. If a copy has its columns in another order, the rules that read those close until an apply. A column that becomes text keeps its labels' record until an apply, since a rule on a renamed label would fit again.

**Tests.** `TestNamesThatPassOnAreSeenThroughACopy`, `TestARuleOnARenamedLabelStaysClosedWhenItsColumnBecomesText`, `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`.

**What failed.** A swap that is made only in the copy raises no question, since it looks like a new order of columns. Without event triggers, neither does a rename in the transaction that makes the copy.
