# CI3. An upgrade deadlocked with the old tailer

**Found by.** `make upgrade`, once, in a run of CI.

**How it showed.** The upgrade from `ee4c080f` gave up with a lock timeout, and blamed a long transaction. There was none.

**Cause.** The fix of PD31 replaces the sequence `levada.vouched` after the upgrade has locked its tables. An old tailer's look holds that sequence first, and then reads those tables.

**Fix.** The upgrade takes the look's own lock before any table.

**Test.** `TestAnUpgradeLetsALookOfTheOldTailerFinish`.

**Cost.** With polling, deliveries wait while an upgrade runs, which ends the epoch anyway.
