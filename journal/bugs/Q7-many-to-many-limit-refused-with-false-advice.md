# Q7. A many-to-many relation was refused with advice that could not help

**Found by.** The review of b9051ec.

**How it showed.** A tag with `limit(1)` on its 26,000 posts was refused as over budget, with the advice to give it a smaller limit. A grouped aggregate, which may have no limit, got the same advice.

**Cause.** A limit on a many-to-many relation counts for each junction row, so the query needs all of those. There was one message for every query.

**Fix.** The refusal now names the relation, says that no limit bounds it, and says to start from the other side with `whereExists`. For groups it says to filter or to group by less. The advice depends only on the query.
The relation still needs all its junction rows, as docs/limits.md says. Bounding it would take a join to a grandparent, which the operators lack.

**Tests.** `junctions.test.ts` follows the advice, and `TestTooManyGroupsAreOverBudget`.

**Cost.** None.
