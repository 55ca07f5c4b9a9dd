# O35. Clients are not told of a restore in place that leaves one synced table alone

This bug is open.

**How it showed.** A synced table was added after a dump without the schema `levada` was taken. `pg_restore --clean` of that dump replaced all the others. Clients lost saved writes, and saw only `new_epoch`.

**Found by.** A tester of the fix of [O11](bug-O11-a-restore-in-place-taken-for-a-migration.md).

**Cause.** Client ids expire only if none of the synced tables is left, and the new table is.

**What was considered.** Nothing was built. No count of tables tells this from a nightly refresh of some, at which expiring the ids would cost every offline device its queued writes. The ledger does not say which tables a client has written. A fix left to try is to note when each table was first synced, and to pass over those that are younger than all the replaced ones; a refresh of just the oldest tables would then expire the ids too.

**Test.** `TestClientsAreToldOfARestoreInPlaceThatLacksOneTable` is expected to fail.
