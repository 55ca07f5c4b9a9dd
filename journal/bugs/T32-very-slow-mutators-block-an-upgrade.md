# T32. Mutators of over 3 s that always overlap block an upgrade

**How it showed.** While some mutator always has over 3 s left to run, the first node of an upgrade never comes up. The operator must stop the backend for a moment, although a rolling upgrade should need no downtime.

**Found by.** The developer who fixed [O23](O23-an-upgrade-starved.md), of which this is the rest.

**Cause.** An upgrade needs the ledger to itself, and every mutator holds it. It queues for that lock only if the holders end within 3 s, since all later writes wait behind it.

**Fix.** An upgrade locked `levada.meta` and the ledger only for statements that added columns and an index which were already there. Those are now left out, and only the tables that really change are locked. From the last release that is `levada.epoch`, which no write uses. The upgrade is still one transaction.

**Test.** `TestAnUpgradeWaitsForNoMutator` keeps a mutator open throughout. It replaces the tests of G35 and T32, which waited for the upgrade to queue behind a mutator. A real upgrade from the last release was also run under overlapping mutators.

**What remains.** An upgrade that does add a column to one of those two tables, as from a build before the last release, still has to wait as described. So new state should go in tables of its own.
The README lists that as T32, and the two tests in `known_t32_test.go`, which first drop such a column, are expected to fail.
