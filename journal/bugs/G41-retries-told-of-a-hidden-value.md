# G41. The number of an upsert's runs told a stranger of a hidden unique value

**How it showed.** A user who could write nothing in a table sent upserts that were all `forbidden`. A sequence in the same write showed four runs if the e-mail address was in a hidden row, and two if not.

**Found by.** A tester of the fixes of G1 to G7. The fix of [G7](G7-racing-upserts-rejected.md) caused it.

**Cause.** An upsert that broke a unique constraint was run again, also if its rule had yet to be tested.

**Fix.** Only an upsert that has passed its check gets those runs. An unchecked one runs twice whatever it fails on, and its second run finds a row that it lost a race for.

**Test.** `TestAStrangersUpsertRunsAsOftenWhetherOrNotItsValueIsTaken`, which counts four and two without the fix.

**Cost.** An upsert that is unchecked in its second run too, and loses a race in that run, is rejected.
