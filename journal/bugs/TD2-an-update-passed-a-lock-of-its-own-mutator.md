# TD2. An update passed a lock of its own mutator

**Found by.** An independent tester of clients and connectors.

**How it showed.** One transaction read a stock of 100 `FOR UPDATE` and took 5. Beside it, an upsert or a lone `UPDATE` added 50. The write was saved with 95.

**Cause.** The parts of a mutator share a connection. Only a statement that was spelled as an update, and was in a transaction, waited for the one that had locked.

**Fix.** Every operation now asks packages/server/src/precedence.ts. One that runs beside the lock's holder is tried in a savepoint. If Postgres counts an updated or deleted row, it is undone and waits.
Code that has awaited the lock is the holder's own, and goes ahead, or a transaction that awaits `tx.update` would wait for itself.
Branches that each released a savepoint also ended each other's, which rejected the write. Such a `RELEASE` is no longer sent.

**Tests.** packages/server/test/locks.test.ts, orm.test.ts and branches.test.ts.

**Cost.** While a transaction holds a lock, each statement beside it takes three more round trips, and may run twice.

**What failed.** A lock that a function or an `UPDATE` takes is not noticed, and work that the holder begins without awaiting it passes for its own: packages/server/test/td2.known.ts.
Making every transaction go first would end the former, but hang any two that wait for each other's results without sharing a row.

**Undone.** Telling a transaction's code by its `BEGIN`, and its locks by Postgres's counts, hung ordinary mutators and lost an update in another ([1520](../1520-parts-of-a-mutator-that-overlap.md)).
