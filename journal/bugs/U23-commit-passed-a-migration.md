# U23. Without the event trigger, a commit could pass a migration

**Found by.** The review of b9051ec.

**How it showed.** While a migration's commit waited for a standby, a later commit of another table was delivered with the migrated table's old rows.

**Cause.** The look before a delivery waited only for the transactions in the stream, and a migration that changes no row is not in it.

**Fix.** The look also waits for each transaction that is waiting for a standby and holds a migration's lock on a synced table or on a type (`levada.committing`).

**Test.** `TestNoCommitPassesAMigrationThatWaitsForAStandby`.

**Cost.** With a synchronous standby and no event trigger, each look reads `pg_stat_activity` and `pg_locks`.

**What is left.** Nothing in SQL shows that a commit is in the WAL before it is visible, so some microseconds remain. A session that Levada's role may not see was [U35](U35-another-roles-migration-and-a-standby.md). What is delivered then is a state that
a `SELECT` could see. Waiting for every lock would close that, but would stop all sync during each migration.

`TestNoCommitPassesAMigrationWhoseProcessStallsInItsCommit` shows what is left, as a known bug. It stops the migration's process in that moment.
