# 1155. Where sharing a transaction was unsafe

We read [1150](1150-a-session-can-be-ended.md) and [1151](1151-plain-mutators-share-a-transaction.md) for ways in which a write with company differs from one alone. Three guesses came true on a real Postgres.

| what we saw | why | what we did |
|---|---|---|
| A trigger that notes one actor for each transaction id, as audit trails commonly do, gave 10 of 16 writes another client's actor. | `levada.next_write` resets settings, but cannot change the transaction's id. | Different clients again share only on inert tables. |
| After a ban that inserts a row had committed, 63 of that user's queued mutators started and were saved. | The session was tested once for the whole transaction. Its snapshot hides a later ban, and there was no row to lock. | Mutators share only if the rule's locks hold off every ban. |
| A mutator that had seemed plain set a timer that used `tx`. That threw an uncaught exception, which ends a backend. Alone, it is saved. | The abandoned run had ended without waiting for its timer. | An abandoned run is followed until its timeout. Its operations fail as promises, which the handler catches. |

## What it costs

By the figures of 1151, row writes on a table with a trigger fall back from 15,500 a second to about 6,000, and mutators under an `unless` rule from 5,100 to about 1,250. We did not measure again.

We could have searched a trigger's source for transaction ids. That is a guess from spelling, and `xmin`, `now()` or a called function would escape it.
A second connection could test sessions before each commit, but a backend whose pool is full would then wait for itself.

One client's waiting writes still share a transaction on such tables. They have one user.
