# Two moments too late

Both were found by reading, and each was then shown by a test that holds the moment open. Neither was seen in a run.

**Rows from both sides of a migration.** Without the event trigger, a crash empties the position up to which commits are vouched for ([320](0320-vouching-for-commits.md)). If the catalog is then clean,
all so far counts as vouched for. But "so far" was read after the look at the catalog. A migration that committed between the two was vouched for unseen, and so were the changes after it. The test holds the look up with a lock, and got a
version with rewritten and old rows. The position is now read first (`91412c3`). It got in because the ordinary case is given its position by the caller, before the look, and only this branch read its own.

**A false `ledger_behind`.** Postgres streams a commit before its queries see it. A client could see write 7 settled, move to another node, and send write 8 while the ledger still showed 6. The update
matched no row, so it waited for no lock, and the answer was that the database had been restored. The client then starts a new group and sends its pending writes again, which can apply one twice.
`levada.advance` now first takes an advisory lock for the client, which the earlier transaction holds until it is visible (`ed6577b`). A row lock would not do, since the first write's row is not yet there to lock.
It got in because the races that were tested are for one id, where the update does wait.

That was only half. A mutator backend runs under `REPEATABLE READ` by default, so its snapshot is older than the lock: its claim still failed, and the write was rejected as unclaimed.
Before it says that an id is too high, the function now tries an insert and undoes it. Postgres fails that as a conflict if the row is newer than the snapshot, and the backend tries again.

## Three commits, read again

- `a1eb553`, which repeats a look that made a note, is right, and its loop ends, since a note stores the shape that it was compared with. The bug above is in the same function, and older.
- `4fbf1a5`, which catches up before a `bad_write`, is right within an epoch. A malformed write now holds its own client's next for up to a heartbeat. After a failover that loses commits, a node still in
  the old epoch can take itself for caught up, so a write that names a column added in that moment could be rejected.
- `a9eb7ed` did no harm, but its test could not show that it worked. [It is replaced](0431-a-replica-that-answered-for-its-leader.md).
