# OPS15. An upgrade together with `pg_upgrade` held every queued write

**Found by.** An independent tester of the operator's tools.

**How it showed.** Levada and Postgres were upgraded in one window. `levada resume` said that the backup had an earlier release's schema.

**Cause.** Any earlier installation in another place counted as a dump.

**Fix.** It counts only if a dump has brought it, which installations since 33 record.

**Tests.** `TestAnUpgradeTogetherWithPgUpgradeHoldsNoWrite`.

**Cost.** None. An installation of `cfea3f0c` has no such record, so its writes are still held, and are kept for their users.
