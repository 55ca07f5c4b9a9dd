# O431. Writes were rejected while Levada's role could not read a table of their rule

**How it showed.** Levada's role lost, for 6 s, its membership of the owner of a table that a write rule reads. The writes in between were rejected for good as `forbidden`.

**Found by.** A tester of the fix of O304, which was meant to cover this.

**Cause.** Postgres checks no privilege in the statement that first looks at the rule's tables. The attempt after a denial asked only about the owner of the written table.

**Fix.** It asks about the owners of the rule's tables too. The test is `TestAWriteWaitsWhileTheRoleLacksTheRightsOfATableThatItsRuleReads`.

**Cost.** A role that reads such a table by a plain grant has a denied write wait, where it was rejected. Syncing a table needs its owner's rights anyway.
