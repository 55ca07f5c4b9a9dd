# Q8. A row that a pending write brought into a list showed a count of 0

**Found by.** The review of b9051ec.

**How it showed.** A card with three replies, all on the device, was moved to another lane. It showed 0 replies there until the write was saved. So did a row that moved up into a limited list. A sum or a minimum showed null.

**Cause.** A node sends nothing for an aggregate of no rows. Both clients took "the query is complete and nothing was sent" to mean zero, which holds only for the parents in the node's own answer.

**Fix.** If nothing was sent for a parent, though the device has confirmed rows that would count, the client works out the query's parents without the pending writes. For one of those, the node's zero stands. For any other, the held rows are aggregated.
The Go client does not reuse such an answer, since the node can settle it without sending a row.

**Tests.** `packages/client/test/shown-aggregates.test.ts` has the case, and a random test that compares what two clients show with Postgres: one that holds every row, while its writes are pending and after, and one that holds only what its queries bring.
It covers every aggregate, groups, limits, capped counts, `exists`, column families, nested and many-to-many parents, and joins of up to three columns in every order. It fails without this fix, and without that of [Q2](Q2-aggregate-over-a-composite-key.md).
For Go there is `TestAParentThatAPendingWriteBringsInIsCountedFromTheHeldRows`.

**Cost.** While such a parent is shown, each patch makes the client run the levels above the aggregate once more.

**What failed.** Aggregating the held rows for every parent that was sent nothing is shorter. But then any pending write would turn a right 0 into a wrong count, for a `not exists` whose rows the device lacks. Both tests have that case.
