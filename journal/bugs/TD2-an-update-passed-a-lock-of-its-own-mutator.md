# TD2. An update passed a lock of its own mutator

**Found by.** An independent tester of clients and connectors.

**How it showed.** One transaction read a stock of 100 `FOR UPDATE` and took 5. Beside it, an upsert or a lone `UPDATE` added 50. The write was saved with 95.

**Cause.** The parts of a mutator share a connection. Only a statement that was spelled as an update, and was in a transaction, waited for the one that had locked.

**Fix.** Every operation now asks packages/server/src/precedence.ts. One that runs beside the lock's holder is tried in a savepoint. If Postgres counts an updated or deleted row, it is undone and waits.
Code that has awaited the lock is the holder's own, and goes ahead, or a transaction that awaits `tx.update` would wait for itself.
Branches that each released a savepoint also ended each other's, which rejected the write. Such a `RELEASE` is no longer sent.

**Tests.** packages/server/test/locks.test.ts, orm.test.ts and branches.test.ts.

**Cost.** While a transaction holds a lock, each statement beside it takes three more round trips, and may run twice.

**Locks that no text shows.** One that a function or an `UPDATE` takes is found from Postgres's counts, and the mutator then runs again with its transactions in turns ([1520](../1520-parts-of-a-mutator-that-overlap.md)). packages/server/test/overlaps.test.ts shows that.

**What stays open.** Work that the holder begins outside itself and does not await: packages/server/test/td2.known.ts. Take two transactions that have locked a row:

1. `const p = tx.update(…); await p; await own.update(…)`
2. `const p = tx.update(…); await request(); await own.update(…)`

In both, the handler gets the same operation from the same code, and then hears nothing. The first ends only if that operation runs now. The second is right only if it waits. A request may take any time, so no wait tells them apart.
To refuse the second afterwards would take proof that `p` was not awaited, and `await Promise.all([p, request()])` sets off the same code in the same way.

Two more cases are known from the code. A statement in no transaction passes if it updates and deletes nothing, even if a function in it locks and inserts, since Postgres counts the check of a foreign key just so.
Outside Node, nothing tells whose code is running, so all that is asked for after a `BEGIN` has been answered passes for that transaction's own.
