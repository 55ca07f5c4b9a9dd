# E3. A hand-over counted a user's budget twice

**Found by.** The review of b9051ec.

**How it showed.** A drain took a query away for good from a user who held over half of `budget.user_mib`.

**Cause.** The placeholder that opens the views on the next node was charged for their rows, and so was the real group, while both existed.

**Fix.** The real group names its placeholder when it joins, and the hub waives the placeholder's bytes and weight. A rehearsal after a migration is waived from its start. Both still count as the user's memory, and a placeholder is charged in full until its hello comes.

**Tests.** `TestAHandOverCountsABudgetOnce`, and `TestAGroupThatTakesOverFromAStandInPaysOnce`.

**Cost.** None.
