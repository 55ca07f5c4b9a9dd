# QRY6. A list that is ordered by a count showed a row twice

**Found by.** An independent tester of queries.

**How it showed.** After a change of the column by which the count is joined, TypeScript showed the row as it was and as it is, and called that `complete`.

**Cause.** A window found a row's old version by a binary search, with a rank that it worked out anew. The old join's total was no longer known, so the search missed.

**Fix.** A window keeps the place at which it put each row. A change of a join also refills the list, since other totals are known from then on.

**Tests.** packages/client/test/overlaps.test.ts, "a list by a count follows a row that comes to join other rows".

**Cost.** One small object for each row of such a list.
