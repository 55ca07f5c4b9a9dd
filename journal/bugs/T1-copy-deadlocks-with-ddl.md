# T1. A copy could deadlock with Levada's own DROP TRIGGER

**Found by.** The review of b9051ec.

**How it showed.** `TestTheTriggerGoesWhenNoGeneratedColumnIsWanted` failed now and then with "starting a copy: deadlock detected".

**Cause.** `DROP TRIGGER` locks a table's partitions in another order than a copy does. The app's own DDL can do the same.

**Fix.** A copy waits for its locks for half of `deadlock_timeout`, so it gives way before Postgres cancels anybody. It reports that, and a deadlock, as a migration under way, and is tried again.

**Test.** `TestACopyGivesWayToDDLThatLocksPartitionsInAnotherOrder`.

**Cost.** None.
