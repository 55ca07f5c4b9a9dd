# W63. A write was given up although its trouble would have passed

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A backend with a `lock_timeout` of 50 ms answered 500 while another transaction had its row. A mutator timed out on a service that was down. Both writes were rejected as `gave_up`.

**Cause.** The node looked at an attempt only twice a second. And it took a transaction that waits for no lock to be at work, although it may be idle while its backend waits for something else.

**Fix.** Both are now cases of doubt, in which the write waits and the operator is told why.

- Once a mutator has failed at a backend that is well, its attempts are looked at every 10 ms. One that ends in a wait for a lock starts the count again.
- An error does not count while some transaction has kept rows locked since the write's first failure, or since the latest that counted. That covers `NOWAIT`.
- A timeout counts only if most of the time went to statements. The node reads that from `pg_stat_activity`. Where Postgres hides it, the backend says so in a header, as `@levada/server` does.
- Writes that have hung outside Postgres share two places on each node. A dozen of them used to fill the backend's pool for minutes, and would now do so for good.

**Tests.** internal/write/doubt_test.go, and "the node is told whether a mutator's time went to Postgres". The backend of `TestAMutatorIsGivenUpOnlyWhileTheBackendIsWell` now sends the header.
Without it, that test's timeout is the very history of `TestAMutatorThatHangsOnADeadServiceIsNotGivenUp`.

**Cost.** A mutator that hangs for ever by a bug blocks its client until the app is mended: up to any moment, it cannot be told from one whose service comes back just after. A mutator that always answers 500 is not
given up while an unrelated transaction keeps rows locked, and each failure that counts waits for the longest of them. A node reads `pg_locks` 100 times a second while a suspected mutator runs.

**What cannot be seen.** A backend that answers 500 for `NOWAIT` on a row whose holders keep changing leaves no trace in Postgres. It looks exactly like one that crashes beside other writers, and that must be given up. The contract asks for 503 there.
The same holds for any 500 whose cause would pass, from a backend that still reaches Postgres. That is the known issue [D2](D2-a-500-that-would-have-passed.md).

**The attack on the fix.** Each failure was at first compared with the one before it. Beside workers whose transactions overlap, some transaction was always in both, so a mutator that always crashed was never given up
(`TestAMutatorThatAlwaysCrashesIsGivenUpBesideLongTransactions`). And one user's clients could fill the line for the two places; a user now has at most four writes in it.
The close looks share one connection and one query, however many writes are suspected. The reproductions of W1, W2, W6, W7 and W14 still hold.
