# O500, O502. A new epoch followed `vacuumdb` from table to table

**How it showed.** While `vacuumdb` went through 24 synced tables, as it often does after a failover, a new epoch took 80 s or more to begin. The last release took 3.5 to 5.6 s. All sync and writes stood still meanwhile. No release had this.

**Found by.** A tester of [the fix of O430](O430-a-new-epoch-might-never-begin.md), who also wrote the repair. It came with the fix of O307 and O308.

**Cause.** Once the mint had the table that it had waited for, it took many round trips before it asked for the others. The job always had its next table by then.

**Fix** (`awaitTable` in internal/upstream/tablelocks.go). In the same round trip as the awaited lock, the mint tries for all other tables without waiting. If one is busy, it lets go of those others. The epoch now begins in 4 to 6 s.

**Test.** `TestAMintTakesTheOtherTablesWithTheOneThatItWaitedFor`.

**Cost.** Migrations of the other tables wait for some round trips longer.

**What is left (O502).** Three jobs that each lock a table for 4 s, back to back, delay an epoch by 53 to 62 s, where the last release took 4.4 s. A job that replaces a synced table every second allowed none in 40 s, where that took up to 12 s; we did not find out why.
Fewer brief attempts would help the first, but would widen O450, and did not suffice for `vacuumdb`. The fix of O307 stays, since an index build that held up the app's own queries for as long as it ran was worse.
`TestAMintSoonEndsThoughJobsKeepTablesLockedForLong` shows the first, and is expected to fail.
