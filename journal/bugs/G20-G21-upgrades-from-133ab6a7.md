# G20 and G21. An upgrade from 133ab6a7 left the installed SQL half old

**How it showed.** After that upgrade no node became ready: `column "began" does not exist` (G20). With that mended, a write that had waited on a device was retried for ever, and held up the device's later writes (G21).

**Found by.** A tester of the fixes of W100 to W102, D3 and D6.

**Cause.** Four commits changed install.sql and trigger.sql, and none raised `installVersion`, so nothing was installed again. And the fix of D3 took two columns out of `levada.origin`, which is made only if it is missing.
The old table kept `first boolean NOT NULL`, which no insert gave any more.

**Fix.** `installVersion` is 23. If `levada.origin` has the column `first`, the ledger's script drops the two columns, and gives `run` the collation "C". It waits 200 ms for that lock, as the other upgrades do.
A database of d1adc2d has no such table, and gets the new one.

**Test.** `TestTheInstalledSQLChangesOnlyWithItsVersion` pins a hash of the SQL to the version, which is now 24. `TestAnUpgradeKeepsTheOriginsOfAnEarlierBuild`. The tester's scene, which restarts a node of the old build as the new one, passes from both 133ab6a7 and d1adc2d.

**Cost.** The upgrade from 133ab6a7 starts a new epoch. Runs that the old build had already forgotten have no horizon, so D3 remains for those.
