# ADM7. A restore without grants let any role that could read the schema write the ledger

**Found by.** An independent tester of restores.

**How it showed.** After `pg_restore --no-acl` and `levada resume`, a role with `pg_read_all_data` called `levada.claim`, and so used up a client's write id.

**Cause.** A dump without grants also leaves out what was revoked, and Postgres then lets every role run every function. The ledger's script was skipped, since the dump had brought its stamp back. `resume` revoked only two other functions.

**Fix.** The ledger's script runs again whenever `PUBLIC` may run `levada.claim`, at `resume` and at a node's start. `resume` also closes the four other functions that have their owner's rights.

**Tests.** `TestARestoreWithoutGrantsOpensNoneOfLevadasFunctions` compares what `PUBLIC` may run with a new installation, so it notices a function that is added later.

**Cost.** A backend's role needs its two grants again after such a restore, as it needs those on the app's tables. Between the restore and `resume` the functions are still open.
