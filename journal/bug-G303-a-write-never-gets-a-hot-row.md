# G303. A write never gets a row for which others always queue (narrowed)

**Found by.** A tester.

**How it shows.** Eight of the app's sessions each held one row `FOR UPDATE` for 100 ms, again and again. A client's write to it was still pending after 45 s, while a plain session got the row within a second each time. It was saved once they stopped.

**Cause.** Each attempt waits 500 ms for a lock, and then gives up its place in Postgres's queue.

**Considered, and not built.** Every wait of a later attempt could last for seconds. But 500 ms is under Postgres's `deadlock_timeout`, so that it is mostly the write which gives way in a deadlock, and not the app's transaction.
And writes that are stuck behind a long transaction, which is commoner, would keep their other locks and the places for retries many times as long.

**Fix.** When a retry times out in an operation's check, the write runs again at once, and begins by waiting up to 5 s for that operation's row (internal/write/hotrow.go). It holds none of the app's rows meanwhile, and its other waits stay at 500 ms.
Only one write of a node at a time may do so, and none if the node has fewer than three connections for writes. The checks are the same as in any attempt.

**Cost.** Behind a long transaction, one of a node's places for retries is kept for 5 s at a time, with that client's ledger row. Many writes that are stuck so compete for the long wait with one that needs it.

**What is left.** A queue of over 5 s, a write that needs two such rows, and a row that only a trigger, a rule or a foreign key locks.

**Tests.** `TestAWriteGetsARowForWhichOthersAlwaysQueue` and `TestOneWriteAtATimeWaitsLongForARow`. `TestATriggerGetsARowForWhichOthersAlwaysQueue` shows what is left, and is expected to fail.
