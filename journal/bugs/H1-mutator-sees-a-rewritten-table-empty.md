# H1. A mutator saw a table as empty while a migration rewrote it

**How it showed.** During `ALTER TABLE item ADD COLUMN uid uuid DEFAULT gen_random_uuid()`, a mutator's delete was reported saved and left its row, its update was rejected with "there is no such row", and a sum from `tx.read` was saved as 0.

**Found by.** A tester of the clients.

**Cause.** A mutator runs at `REPEATABLE READ`, and `levada.claim` takes its snapshot. Its first statement on the table then waits for the migration's lock. Postgres shows no rows of a rewritten table to an older snapshot, and gives no error.
`TRUNCATE` with a reload does the same, and so does a new table that is renamed into the old one's place.

**Fix.** The handler treats this as a conflict, and runs the mutator again (`packages/server/src/rewrites.ts`).

- Before it commits, it compares the file of each relation that the transaction has locked or scanned with the file that the snapshot knows.
- Before it rejects, the snapshot may be gone, since an error aborts the transaction. So it looks for relations that the connection has scanned, and whose row in `pg_class` is no older than the oldest transaction that the snapshot did not see.
  A file that was already there after the run before is cleared, so one long transaction cannot hold up a rejection.

**Test.** `packages/server/test/rewrites.test.ts`: eight cases that failed, and three which show that rewrites of other tables, and long transactions, hold up no write.

**Cost.** One more round trip before each commit, which reads Postgres's locks and scans `pg_class`, so it grows with the number of relations. A mutator that is rejected soon after any DDL on its tables may run twice. None of this applies at `read committed`.

**What lost.** A check of all tables is simpler, but a job that truncates some table every second would then stop each slow mutator for good. `pg_visible_in_snapshot` takes a migration inside a savepoint for visible.

**What is not covered.** H30, H31, H32 and H61 have changed these checks since. A backend that does not use `@levada/server` must see to all this itself, or run at `READ COMMITTED`.
