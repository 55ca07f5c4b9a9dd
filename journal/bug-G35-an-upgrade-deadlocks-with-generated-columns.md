# G35. An upgrade deadlocks with mutators that write a generated column

This bug is open.

**How it shows.** Twelve clients each ran one mutator a second, which worked for 0.3 s and then updated a table with a stored generated column. The first node of a rolling upgrade was not up after 30 s and 14 deadlocks,
and the app's own updates of that table were blocked for 14 s of those. No write of the app's failed. With a plain column the upgrade took 0.8 s. It was the same before [O23's fix](bug-O23-an-upgrade-starved.md).

**Found by.** A tester of the fixes of O21, O22 and O23.

**Cause.** `lockForUpgradeSQL` holds `levada.meta` exclusively while it queues for the ledger. A mutator holds the ledger, and the row trigger that sends generated columns reads `levada.meta`.
The upgrade has waited longest, so Postgres ends it after `deadlock_timeout`.

**Why it is open.** No fix was built. A node's own writes lock `levada.meta` before the ledger, so to swap the upgrade's order would move the deadlock to those. A likely fix adds the columns of `levada.meta` only if
they are missing, in a short transaction of their own, and locks only the ledger in the main one. But the main one also replaces `levada.epoch`, which the lock on `levada.meta` may be keeping writes away from,
and an upgrade would no longer be one transaction. That needs tests of upgrades from earlier releases under load.

**Test.** `TestAnUpgradeGetsPastAMutatorThatWritesAGeneratedColumn`, which is expected to fail. It passes if the column is a plain one.
