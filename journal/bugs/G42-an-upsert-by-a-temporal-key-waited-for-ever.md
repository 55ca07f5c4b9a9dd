# G42. An upsert by a key that is WITHOUT OVERLAPS waited for ever

**How it showed.** On Postgres 18 such an upsert never settled, and nor did its client's later writes.

**Found by.** A tester of the fixes of G1 to G7. The fix of [G3](G3-writes-rejected-while-a-key-is-replaced.md) caused it.

**Cause.** `ON CONFLICT` cannot use such an index, and fails as it does while a migration replaces the key. The write waited for that migration to end.

**Fix.** An upsert that has failed before asks the catalog, under the table's lock, whether every unique index on its key is of that kind. If so it is rejected as `bad_write`, with the advice to insert or update.

**What failed.** We first counted the error against the write, so that it was given up. That also gives up a good write if a key is missing for long, which `TestAWriteWaitsWhileItsTableHasNoKey` showed, and holds the client up for as long as ten minutes.
So an upsert still waits while the primary key of a partitioned table is not yet valid. That is a migration under way, and the log says why the write waits.

**Test.** `TestAnUpsertByAKeyWithoutOverlapsIsRejected`, which needs Postgres 18 and fails without the fix.

**Cost.** One look at the catalog in each repeated attempt at an upsert.
