# N28. A trigger that told the stand-in from its table let a stranger see a hidden key

Replaced by [2132](../2132-a-nameless-constraint-and-a-quoted-id.md).

**Found by.** An independent reader of the project's records, as a lead.

**How it showed.** A `BEFORE` trigger asked `pg_typeof(NEW)` through a helper, and on the real table gave the row another owner. The user could write no such row, yet was told `constraint` for a hidden key and `forbidden` for a free one.

**Cause.** After a failed insert, the node runs the triggers on [a stand-in](../0927-forbidden-when-the-rule-is-unsure.md), unless a search of their source finds that they could tell. No such search is complete.

**Fix.** `levada.real_row` also inserts into the real table, once for each unique index, with `ON CONFLICT` on that index. Either `excluded` or `RETURNING` then shows the row that the real triggers made, and the try is undone. That row counts in place of the stand-in's.
All indexes and the stand-in are always tried, so the number of runs tells nothing.

**Test.** `TestADuplicateTellsNoStrangerOfAHiddenKeyIfATriggerKnowsItsTable`.

**Cost.** After a failed insert, the defaults and `BEFORE` triggers run once more for each unique index.

**Other clashes.** `ON CONFLICT DO UPDATE` cannot use an exclusion constraint or a partition's own index, nor run beside a `RULE`. To distrust the stand-in there would tell every honest user `forbidden` for a double booking.
So a last try deletes up to 1,000 rows with which the stand-in's row clashes, and then inserts into the real table. Its `RETURNING` throws the row, which undoes both before any foreign key or `AFTER` trigger runs.
`TestAClashIsToldOnlyToAUserWhoseRealRowMeetsTheRule` shows that.

**Its cost.** One more run of the triggers, and a moment's lock on those rows. No row is deleted if that would run the app's code, whose sequences would count the clashes.

**What stays open.** That try shows no row beside a `BEFORE DELETE` trigger, a `RULE` on deletes or one `INSTEAD` of inserts. Nor does it if the other row is locked, clashes by a NULL, or clashes only with the real row. There the stand-in is believed, and lab/known/bugs.txt names the test.

**What failed.** To distrust the stand-in in those cases [told honest users `forbidden`](FN5-an-honest-user-was-told-forbidden.md), beside any `BEFORE` trigger.
