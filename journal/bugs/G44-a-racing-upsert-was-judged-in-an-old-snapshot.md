# G44. An upsert that lost a race was judged without the rows that came with the winner

**How it showed.** Six tabs upserted one new project, whose trigger makes its creator a member. Members may update it, yet one upsert in ten was `forbidden`.

**Found by.** A tester of the fixes of G1 to G7.

**Cause.** `ON CONFLICT DO UPDATE` sees the winner's row, but its subqueries have the statement's snapshot, which lacks the membership.

**Fix.** An upsert that passed its check and then gets a failing verdict in its change is run again, up to twice, as it is for a unique index ([G7](G7-racing-upserts-rejected.md)). The next run finds the row with a new snapshot.

**Test.** `TestAnUpsertThatLosesARaceSeesWhatCameWithItsRow`, which has `forbidden` without the fix.

**Cost.** An upsert that passes its check and is rightly rejected for what a trigger makes of its row, or for its size, runs three times.
