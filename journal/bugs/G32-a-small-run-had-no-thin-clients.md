# G32. The lab's faults of the records never began in a small run

**How it showed.** With 50 clients or fewer, `kill-records` and `wipe-records` waited two minutes for a client that relied on its record, and the run failed.

**Found by.** A tester of the fix of [T21](T21-no-client-relied-on-its-record.md), which caused it.

**Cause.** Only a thin client can be made to name its record, and by default the first 50 clients are full ones.

**Fix.** A run with such a fault keeps 20 of its clients thin, or half of them if that is fewer (`Plan.RelyOnRecords`). The faults demand all that they did.

**Test.** `TestARunThatReliesOnRecordsHasThinClients`.

**Cost.** Such a small run has fewer full clients for the checker, even if `--full-clients` asks for more. Its report gives the number that it had.
