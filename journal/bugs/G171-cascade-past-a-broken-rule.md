# G171. A cascade reset a column that a broken rule was meant to read

**How it showed.** Clients could insert a `seat` but not its `banned`, and only moderators could delete one. A migration renamed `banned`, which broke the read rule that used it.
Before the next `levada apply`, a banned user deleted their profile, which cascaded into the seat. They then inserted a new seat, and read the room.

**Found by.** A tester of the fix of [G104](G104-a-cascade-into-a-closed-table.md).

**Cause.** A broken rule marks no column, so nothing seemed to be reset. To make up for that, a table that a broken rule reads is closed, unless it has a `delete` rule of its own.
Cascades used the same test, although a table's own rule does not judge a cascade.

**Fix.** `ResetsUnknown` says that a broken rule reads a table whose rows clients may delete and insert. A cascade into such a table waits whatever its own rule. A direct delete still goes by that rule.

**Test.** `TestATablesOwnDeleteRuleLetsNoCascadePastABrokenRule`.

**Cost.** Such a delete, and its device's later writes, wait until the rule is mended.
