# H302. Mutators that raced to upsert one new row were rejected by a second unique index (narrowed)

**How it showed.** Six devices called a mutator that upserted the same new row into a table with a second unique column. 21 of 3,600 writes were rejected for good, though every order of them is valid.

**Found by.** A tester of the clients.

**Cause.** That of [G7](G7-racing-upserts-rejected.md), which had been fixed only for a client's row operations.

**Fix** (packages/server/src/handler.ts). A write that would be rejected after a `tx.upsert` broke a unique or an exclusion constraint is run again, up to twice.
It does not count as a conflict, since a slow mutator that really breaks the constraint would then never be rejected.

**Test.** packages/server/test/upserts.test.ts.

**Cost.** A mutator whose upsert really breaks such a constraint runs up to three times, with its side effects. At first that left a slow one without any outcome ([H461](H461-slow-upsert-never-rejected.md)). One that catches the error in a savepoint and goes on is not run again, and an ORM's upsert behaves as it does without Levada.

**What is left** (packages/server/test/h302.known.ts). A mutator is not run again if that would not fit in `timeoutMs`, so a slow loser of a race is still rejected. Looking for the upsert's key after the rollback might tell the two cases apart; we did not build that.
