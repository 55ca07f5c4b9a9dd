# O9. An upgrade during a backup blocked the app's writes

**How it showed.** The first node was upgraded while a `pg_dump` of 40 s ran. Every client's write on the other nodes waited 39 s, and so did the app's own updates of a table with a generated column.

**Found by.** A tester of the operator's tools.

**Cause.** The upgrade alters tables of the schema `levada`, and waited without limit for their locks. Whoever reads such a table then waits behind it.

**Fix.** The upgrade waits for a lock for 200 ms, and otherwise rolls back and says why. A node tries again each second. `TestAnUpgradeMakesNobodyWaitForADump` shows it.

**Cost.** Until the dump ends, a write can wait 200 ms about once a second. `levada apply` from a newer build fails during a dump, where it used to wait.

**Since.** 200 ms was too little for slow mutators: see [O23](O23-an-upgrade-starved.md), which replaced this fix and its cost.
