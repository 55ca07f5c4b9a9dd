# W3. An upsert that lost a race was reported saved, and had no effect

**Found by.** The review of b9051ec.

**How it showed.** Two users upserted the same seat at once, each naming themselves. Both were told "saved" for 59 of 200 seats.

**Cause.** An upsert that named no column which an update may change ended in `ON CONFLICT DO NOTHING`. If the other's row appeared after the first check, no rule judged it, and a statement without an error counted as a success.

**Fix.** Both ways in which the upsert's statement can meet a stored row now lock that row and test the update's rule on it, whether or not there is anything to change. For that, `DO NOTHING` became a `DO UPDATE` whose condition runs the test and is never true.

**Test.** `TestAWriteThatMeetsAnotherIsJudgedByTheRowThatThisLeaves`.

**Cost.** Statement-level `UPDATE` triggers now also fire for an upsert that changes no column.
