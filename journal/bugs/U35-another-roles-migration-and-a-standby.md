# U35. A commit could pass another role's migration that waited for a standby

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** As [U23](U23-commit-passed-a-migration.md), if Levada's role was not allowed to see what the migration's session waited for.

**Cause.** `pg_stat_activity` hides another role's wait, so the look did not know that the migration had committed.

**Fix.** Its locks are not hidden. While such a session has a migration's lock, the tailer commits under `remote_apply` before each look (`levada.outwait_hidden`). Postgres releases the commits that wait for a standby
in their order, so a migration that was in the WAL has been released by then. One that is still running is not waited for.

**Test.** `TestNoCommitPassesAnotherRolesMigrationThatWaitsForAStandby`.

**Cost.** With a synchronous standby and no event trigger, each look takes one more round trip. During a migration that Levada's role cannot see, deliveries wait for the standby's replay.
