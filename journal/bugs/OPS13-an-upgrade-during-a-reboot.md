# OPS13. An upgrade during a restart of Postgres copied every table again

**Found by.** An independent tester of the operator's tools.

**How it showed.** The earlier release and Postgres were stopped cleanly. The new build then started a new epoch.

**Cause.** The upgrade gives up the slot, and the tailer took that for a slot that was lost across a restart, as in a restore.

**Fix.** If the slot that Levada gave up is still there, the restart is like any other. Each copy is still checked against its line before it is repaired.

**Tests.** `TestAnUpgradeDuringARestartOfPostgresKeepsTheEpoch`.

**Cost.** None.
