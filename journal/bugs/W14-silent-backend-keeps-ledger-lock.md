# W14. A backend that fell silent kept its client's lock

**Found by.** The review of b9051ec.

**How it showed.** An instance froze after `levada.claim`. Every retry, and the rejection too, waited for its lock, for as long as Postgres kept the connection.

**Cause.** Only `@levada/server` limited its transaction, and the contract did not ask for that.

**Fix.** `levada.claim` limits idle time, each statement and, from Postgres 17, the whole transaction to 30 s, which is as long as the node waits. A retry that waits behind an earlier attempt does not count against the write.
The node does not end the lock's holder: it may lack the right, and the holder may be a commit that waits for a standby. Nor does the claim set `lock_timeout`, since a backend might report that error as the write's.

**Test.** `TestAClaimLimitsItsTransactionSoThatASilentBackendLetsGo` and `TestASilentBackendGivesUpTheLedgersLock`.

**Cost.** A backend that needs over 30 s must set `levada.timeout_ms`. Each claim reads and sets three settings.

**What is left.** Before Postgres 17, a backend that sends short statements for ever keeps the lock. The write waits, and the operator is told.
