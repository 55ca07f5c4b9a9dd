# K9. An allowed insert that broke a constraint was told `forbidden`

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** A rule read the column `draft`, whose default passes. An insert that left it out and broke a `CHECK` was told `forbidden`.

**Cause.** Such a rule was tested only in `RETURNING`. A constraint fails before that, and its name may tell a stranger about hidden rows.

**Fix.** A write that fails there runs once more. This time `levada.with_defaults` computes the missing columns from the catalog: defaults, those of domains, identities and generated columns.
If the rule holds for them, the failure is told as it is. The same goes for an update that changes a generated column which its rule reads.
The second run also follows a failure of the rule itself, so it tells a stranger nothing.

**Test.** `TestAnInsertThatLeavesOutWhatItsRuleReadsIsToldOfItsConstraint` and `TestAConstraintIsToldOnlyIfTheRuleHoldsForWhatPostgresMakes`.

**Cost.** Such a rejected write runs twice, and its defaults are computed three times.

**What must stay `forbidden`.** A `BEFORE INSERT` trigger may set the column, and Postgres does not show what the trigger made of a row that it refused. A trigger that puts the row in the user's room cannot be told from
one that puts it in a hidden room. So with such a trigger the constraint is told only if the client could have given those columns itself. That is [D6](D6-a-trigger-made-the-insert-allowed.md), which has since been narrowed.

**The attack on the fix.** The second run can succeed, and it then committed the effects of the defaults that it had computed for the rule: an invoice that is numbered from a table skipped a number.
`levada.with_defaults` now rolls those back (`TestADefaultThatIsComputedForARuleLeavesNoTrace`). A sequence still advances, as for any write that fails.
