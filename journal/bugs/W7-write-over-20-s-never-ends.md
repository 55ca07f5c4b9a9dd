# W7. A write that took over 20 s in all was tried for ever

**Found by.** The review of b9051ec.

**How it showed.** A write of 1,000 deletes of 25 ms each was cut off and begun again without end, and its client could not write any more.

**Cause.** The attempt's deadline gives a network error, which never counted as the write's own.

**Fix.** The deadline counts if the watchdog saw Postgres at work on the attempt, and not waiting for a lock, a standby, the WAL or the node. That covers a deferred trigger too. See [W1](W1-mutator-given-up-for-a-lock.md).

**Test.** `TestAWriteThatOutlastsAnAttemptIsGivenUp` and `TestAWriteOfOver20SecondsEnds`.

**Cost.** Such a write is rejected after a minute. Letting it run on would hold its locks and a connection without bound.
