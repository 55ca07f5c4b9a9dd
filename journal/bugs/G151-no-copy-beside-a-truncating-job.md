# G151. No copy begins while a job keeps truncating a table

This bug is open.

**How it shows.** A job refreshes one small synced table by `begin; truncate; insert; commit`, and is in that transaction for 60% of the time or more. A node that must copy from Postgres then syncs no table for as long as the job runs, and its log blames a migration. Lighter jobs cost retries of up to 8 s. A node that has its copy follows the job with no trouble, and with `DELETE` in the place of `TRUNCATE` a copy takes about 2 s.

**Found by.** A tester of the core.

**Cause.** The copy's slot gives its snapshot just as the job's transaction ends, and the next `TRUNCATE` has the table before the copy can lock it. `addWorker` gives up on the lock. If it gets the lock, the table has a new file, in which the snapshot sees no rows, so `plan` gives up. Without the event trigger, or from Postgres 17, the new file is noted late, and `state.check` fails as well. Each failure starts the whole copy over.

**No fix was built,** since none is both small and sure. These were thought through:

- Waiting longer for the lock does not help. The `TRUNCATE` that is waited for removes the rows that the snapshot needs.
- Locking the tables before the slot is made would stop the app. A `TRUNCATE` gets its transaction id before it waits for its lock, and the slot waits for that transaction. Postgres cannot see this deadlock, which runs through two of our connections.
- The copy could take such a table as empty, since the log will truncate it anyway. But then the node must serve no version before that commit, and must pass over the table's changes until it. It must also tell a `TRUNCATE` from a rewrite, and from one that is rolled back. That is a new state for the store, and the likeliest way to a fix.

**Test.** `TestACopyBeginsWhileAJobKeepsTruncatingATable`, which is expected to fail.
