# W1. Another's lock, or a stalled pooler, had good mutators given up

**Found by.** The review of b9051ec.

**How it showed.** While `CREATE INDEX` held a table for 75 s, a row operation waited and was saved, but a mutator was rejected as `gave_up`. A pooler without a free server did the same, and so did a busy backend.

**Cause.** The node blamed every timeout on the write, if the backend answered `OPTIONS`. A backend does that without its database, and the answer says nothing of locks.

**Fix.** W1, W2, W7, W8, W14, W18 and W19 were mended under one rule: a write is given up only if the fault is certainly its own, and then it always is. A failure now needs two pieces of evidence.

1. Nothing was in its way. The watchdog looks at each slow attempt twice a second (`activity.go`). It finds a mutator's transaction by the claim's lock in `pg_locks`, which any role may read, so this works for a backend in any language.
2. The backend is well: it passes the probe of [694](../0694-a-probe-of-the-mutator-backend.md) right after the failure. A probe that fails starts the count again.
   A mutator whose transaction was seen at work for 18 s needs no probe. Otherwise a dozen that hang would fill the backend's pool, fail each other's probes, and never end.

If several writes time out and none goes through, the node waits 10 minutes in place of 30 s. `@levada/server` sets `lock_timeout` to 2 s, answers 503 for whatever happens before the claim, and starts a mutator's clock only then.
It treats Prisma's own limit on a transaction as a timeout. An operator's `pg_cancel_backend` no longer counts. `levada status` and the log name the write that waits, and the process that it waits for.

**Test.** `TestAMutatorThatFailsForOthersLockWaitsAndTheOperatorIsToldWhy`, `TestAGatewayThatTimesOutEveryPostCostsNoWrite`, `TestMutatorsThatAllTimeOutWaitLongerThanOneThatDoes`,
`TestAWriteThatWaitsForAWholeAttemptIsNotGivenUp`, `TestAWriteThatAnOperatorCancelsIsNotGivenUp`, and "the node is told to wait" in `atomicity.test.ts`.

**Cost.** A node reads `pg_locks` twice a second while a mutator has run for over half a second. That replaces a query for each slow mutator. A mutator that waits 2 s for a lock loses its place in that lock's line.

**Waits too short to be seen.** A backend of the app's own with a very short `lock_timeout`, or `NOWAIT`, still had its writes given up during a `CREATE INDEX`. After a probe that passes, the node now asks whether any table is
locked against writers, and if so the failure does not count (`TestAMutatorThatFailsAtOnceWhileATableIsLockedWaitsUntilItIsFree`). So a hopeless write also waits until such a lock has gone.

**Short waits for a row, and mutators that hang on a service,** were mended in [W63](W63-given-up-for-trouble-that-would-pass.md).
