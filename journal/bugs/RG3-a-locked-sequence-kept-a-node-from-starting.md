# RG3. A locked sequence kept a node from starting (partly fixed)

Ended by [2000](../2000-a-fence-before-each-delivery.md).

**Found by.** An independent tester of the core.

**How it showed.** A node that restarted beside `TRUNCATE … RESTART IDENTITY`, or beside the widening of an identity key, was not ready until that job committed. With one node, all sync stopped.

**Cause.** Before its first tick a node samples every sequence. To read a sequence takes the lock that `nextval` takes, and the node waited for that lock.

**Fix** (internal/pg/sequences). The node [passes over a locked sequence](../1800-a-locked-sequence-is-sampled-later.md), and samples it once a second until it is free. The case now takes 0.7 s.

**Tests.** `TestANodeStartsBesideAJobThatHasLockedASequence` and `TestALockedSequenceIsSampledLaterAndVouchesForNothingUntilThen`.

**Cost.** Each sample reads `pg_locks`. While the lock lasts, the node makes one short connection a second.

**What is left.** Before a new copy, a node that has missed a restart of Postgres moves the sequences on, and waits for a locked one. A copy from Postgres would wait for the job too, but a copy from another node need not.
`TestANodeThatMissedARestartFetchesACopyBesideALockedSequence` shows that, and is expected to fail.
