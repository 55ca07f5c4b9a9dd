# HS10. A failover just after a migration ended the epoch

**Found by.** An independent tester of the cluster.

**How it showed.** The primary died within the standby's lag after a `CREATE INDEX`, and every node copied again.

**Cause.** The tailer writes a migration's revision after the migration, and waited for the standbys only up to the migration.

**Fix** (`awaitRevision`). Both tailers deliver a migration only once the awaited standbys have its revision.

**Tests.** `TestAMigrationWaitsUntilTheStandbysHaveItsRevision`.

**Cost.** One more round trip to the standbys for each migration. With standbys, the second tailer waits at a migration for the slot's holder.
