# PG1. A committed row never reached clients after a rollback to a savepoint

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** A job set a savepoint, and another session attached a partition. The job undid 1 MB of rows, inserted into the new partition and committed. A complete query lacked that row for good.

**Cause.** Postgres left the row out when it streamed the open transaction, which the tester showed without Levada. We believe that it discards the pending snapshot of the catalog together with the undone rows.

**Fix.** Levada asks only for committed transactions ([1300](../1300-reading-only-committed-transactions.md)). The upgrade starts a new epoch, so every copy is read from Postgres again. [No earlier release's tailer may read in that epoch](PG1-an-earlier-tailer-read-the-slot.md).

**Tests.** `TestARollbackToASavepointBesideAMigrationLosesNothing`.

**Cost.** Later commits wait behind every large transaction. [1300](../1300-reading-only-committed-transactions.md) has the figures.
