# G5. An update was forbidden although its trigger would make the rule hold

**How it showed.** The rule was `after: state = 'draft'`, and a trigger put a post back to draft when its body changed. The author's edit of an approved post was always `forbidden`.

**Found by.** A tester of the core.

**Cause.** An operation's first check judges the stored row with the given values, before any trigger, so that a constraint tells a stranger nothing. Its "no" was final.

**Fix.** The first check now leaves an update unchecked, as it does an insert that lacks a column, if the user may change the row, the rule reads a column that the update does not give, and the table has a `BEFORE UPDATE` trigger.
The row is then judged as it is stored, and every failure reads `forbidden`. Two ways round that last check had to be closed.

- A trigger may skip the row and do something in its place, which nothing checks. That stays `forbidden`.
- An upsert may meet its row only as a conflict, where the stored row was judged by the rule for inserts alone. It must now pass the rule for updates too. By reading, that gap was already open for a rule that reads a generated column or one that a trigger changes.
  To run such an upsert again would not do: if a trigger changes its key, it meets the conflict every time.

**What that left,** which [has since been fixed](G5-a-given-value-was-judged-before-its-trigger.md). If the operation gives every column that the rule reads, those values must meet the rule before a trigger normalises them or their column rounds them. The client can give the normal form.
We did not build the fix for that. It would run the triggers and the unique checks of any forbidden insert, by anybody, on each table that has a `BEFORE` trigger, and how long those take tells of hidden rows.
Also, an update that was left unchecked and breaks a constraint is told `forbidden`, as in D6.

**Tests.** `TestAnUpdateIsJudgedByWhatItsTriggersMakeOfTheOtherColumns` fails without the fix. `TestAnUpsertIsJudgedByTheRuleForUpdatesIfItsRowComesMeanwhile` fails without the second guard.

**Cost.** Such an update that is forbidden in the end has run twice, with its `BEFORE` triggers.
