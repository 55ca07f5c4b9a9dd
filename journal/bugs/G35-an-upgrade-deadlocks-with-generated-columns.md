# G35. An upgrade deadlocks with mutators that write a generated column

**How it showed.** Twelve clients each ran one mutator a second, which worked for 0.3 s and then updated a table with a stored generated column. The first node of a rolling upgrade was not up after 30 s and 14 deadlocks,
and the app's own updates of that table were blocked for 14 s of those. No write of the app's failed. With a plain column the upgrade took 0.8 s. It was the same before [O23's fix](O23-an-upgrade-starved.md).

**Found by.** A tester of the fixes of O21, O22 and O23.

**Cause.** `lockForUpgradeSQL` holds `levada.meta` exclusively while it queues for the ledger. A mutator holds the ledger, and the row trigger that sends generated columns reads `levada.meta`.
The upgrade has waited longest, so Postgres ends it after `deadlock_timeout`.

**Fix.** An upgrade locked `levada.meta` and the ledger only for statements that added columns and an index which were already there. Those are now left out, and only the tables that really change are locked. From the last release that is `levada.epoch`, which no write uses. The upgrade is still one transaction.

**Test.** `TestAnUpgradeWaitsForNoMutator` keeps a mutator open throughout. It replaces the tests of G35 and T32, which waited for the upgrade to queue behind a mutator. A real upgrade from the last release was also run under overlapping mutators.

**What remains.** An upgrade that does add a column to one of those two tables, as from a build before the last release, still has to wait as described. So new state should go in tables of its own.
The README lists that as T32, and the two tests in `known_t32_test.go`, which first drop such a column, are expected to fail.
