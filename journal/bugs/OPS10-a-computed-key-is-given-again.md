# OPS10. A computed key, or one beside a trigger, was given again after a restore

**Found by.** An independent tester of the operator's tools.

**How it showed.** `'INV-' || nextval('s')` gave `INV-2` to a second row. A serial key did the same if its table had a trigger for `updated_at`.

**Cause.** `levada resume` left alone every sequence whose larger values might not fit, and only said so. Any `BEFORE INSERT` trigger counted.

**Fix.** A trigger counts only if it uses the column. About any other such sequence that a synced key may come from, the command asks by name before it changes anything ([3301](../3301-resume-asks-what-it-cannot-know.md)).

**Tests.** `TestAComputedKeyIsNotGivenAgainAfterARestore`, `TestASequenceThatASyncedKeyMayComeFromIsMovedOrAskedAbout`.

**Cost.** A script that resumes needs a flag for each such sequence.
