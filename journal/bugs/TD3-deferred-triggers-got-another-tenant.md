# TD3, TD4. A deferred trigger got another tenant, or none

**Found by.** An independent tester of clients and connectors.

**How it showed.** After a `DELETE` of no row, one tenant's row was audited as another's. A trigger that a transaction had deferred by `SET CONSTRAINTS` saw no tenant. That statement also outlasted its transaction.

**Cause.** Postgres's counts of rows, and whether a trigger is initially deferred, decided which settings a trigger got.

**Fix.** [Marks in Postgres's queue](FB7-deferred-triggers-ran-early.md) give every deferrable trigger its writer's settings. The counts only decide whether it may run early.
A transaction that has used `SET CONSTRAINTS` puts the initial modes back when it commits. If other parts have set modes too, every check may wait for the mutator's end.

**Tests.** packages/server/test/deferred-triggers.test.ts.

**Cost.** `SET CONSTRAINTS` with a trigger's name runs no mark. So it throws if that trigger has rows waiting under other settings.
