# PD31. A crash around a migration that only polling notices ends the epoch (open)

**Found by.** The independent tester who listed the promises, and the random test of transactions, in 4 of 60 seeds.

**How it shows.** Every node takes a new copy, though promise 45 says that a crash keeps the epoch. Nothing is lost. From Postgres 17 it can happen beside the event triggers too.

**Cause.** The record of how far the tailer has looked is unlogged, so after a crash it cannot place the migration among the commits.

**Why it is open.** No fix was built.

**Test.** `TestACrashAroundAPolledMigrationKeepsTheEpoch`, which is expected to fail. The random test now takes a new copy after a crash for this one reason, and still checks every version.
