# OPS1. After a swap of names, a rule guarded the other column

**Found by.** An independent tester of the operator's procedures.

**How it showed.** `owner` and `mentioned` swapped names. The mentioned user read and overwrote a private row.

**Cause.** Stored rules are parsed by names against each new schema, and nothing said that a name had changed hands.

**Fix.** A name that has passed on is in no schema, so its rules fail closed. A column that replaces a dropped one is marked until the next apply, and no stored rule may read it ([3100](../3100-when-a-name-passes-on-ask.md)). A write also checks the columns' numbers in the tables that its rule reads.

**Tests.** `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`, `TestANodeThatHasYetToHearOfAMigrationWritesNothingByItsNames`.

**Cost.** To drop and add a rule's column now needs an apply.
