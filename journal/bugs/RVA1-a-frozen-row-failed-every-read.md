# RVA1. On an old database, a read of a frozen row rejected its mutator

**Found by.** An independent tester of the fixes to mutators' reads.

**How it showed.** After 2^31 transactions, every `tx.read` of a row that had been frozen before them failed with "transaction ID is in the future".

**Cause.** The fix of [MUT2](MUT2-a-read-remembered-only-what-it-showed.md) asked Postgres about the writer of every row that was read. A frozen row keeps an id that can seem to lie ahead. `levada.own` catches that error, but a mutator's role may have no right to that schema.

**Fix.** Postgres is asked only about ids below the snapshot's `xmax`. A visible row with one of the next ten million counts as the transaction's own, and any other as frozen. That can say yes wrongly, so such a row no longer counts as locked, and a look that has taken a lock is repeated.

**Tests.** packages/server/test/reads.test.ts.

**Cost.** The first write to a row that the mutator has itself made and read takes one more round trip.
