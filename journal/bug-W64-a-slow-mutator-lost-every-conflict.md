# W64. A slow mutator on a hot row lost every conflict

**How it showed.** A mutator took 100 ms and then updated a row that others updated all the time. It was tried for ever.

**Cause.** Under `REPEATABLE READ` a row must not change between the snapshot and the update. Trying again changes nothing about that.

**Fix.** Only a table can be locked before the snapshot is taken, and Postgres's error does not name the table. So after five conflicts, or 2 s of them, the handler runs the mutator at `READ COMMITTED`, reads from `pg_locks` the tables in which
it changed or locked rows, and rolls back. It then locks those in `EXCLUSIVE` mode and runs the mutator at its own isolation. Each run has the whole of `timeoutMs`.

**What lost.** Committing the run at `READ COMMITTED` would lose the others' updates.

**Test.** packages/server/test/hot-row.test.ts.

**Cost.** Other writers of those tables wait for that one run, and for up to 2 s while it waits for its locks. Readers do not. A table on which the backend's role has only grants of columns cannot be locked, and is left out.
