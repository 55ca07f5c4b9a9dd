# W64. A slow mutator on a hot row lost every conflict

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A mutator took 100 ms and then updated a row that others updated all the time. It was tried for ever.

**Cause.** Under `REPEATABLE READ` a row must not change between the snapshot and the update. Trying again changes nothing about that.

**Fix.** Only a table can be locked before the snapshot is taken, and Postgres's error does not name the table. So after five conflicts, or two or more that took 2 s, the handler runs the mutator at `READ COMMITTED`, notes the tables that
it touches, and rolls back. It then locks in `EXCLUSIVE` mode those in which rows were updated or deleted, and runs the mutator at its own isolation. If that loses too, it also locks those in which rows were inserted or locked.
Each run has the whole of `timeoutMs`. A handler locks tables for one mutator at a time, and then for none during nine times as long (packages/server/src/tables.ts).

**What lost.** Committing the run at `READ COMMITTED` would lose the others' updates.

**Test.** packages/server/test/hot-row.test.ts.

**Cost.** Other writers of those tables wait for that one run, however slow the mutator is, and for up to 500 ms for each lock that it waits for. Each process of the backend may take a tenth of their time so. The rehearsal repeats effects outside Postgres once more. Readers do not. A table on which the backend's role has only grants of columns cannot be locked, and is left out.

**The attack on the fix.** One user's four clients each inserted a row and counted in another, while the app updated a different row of the counter's table. The first fix locked every table touched, as often as anybody lost,
and its locks deadlocked with the other mutators. The app's update was stalled for 11.1 of 12 s, and 60 writes were saved. With the narrower locks and their budget it waited 25 ms at most, and 2,099 were saved.
With a mutator of 300 ms, the stalls fell from 7.3 s to 0.9 s.

A second attack found two mutators that were still tried for ever, since the rehearsal did not show their table. In one, a deferred trigger changed the hot row; the rehearsal now runs those. The other broke a constraint
after it had changed that row, and its locks were gone with the error. The rehearsal now has a savepoint, and Postgres's counts outlast the return to it. Partitions, views, upserts and plain triggers were saved as they were.
