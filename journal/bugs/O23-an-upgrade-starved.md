# O23. An upgrade never got past slow mutators

**How it showed.** With twelve clients whose mutators took 0.6 s each, the first node of a rolling upgrade never came up. Its log blamed `pg_dump`.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** [O9's fix](O9-an-upgrade-waited-behind-a-dump.md) let each attempt wait 200 ms for a lock, and some mutator that held the ledger always had longer to run.

**Fix.** An attempt first watches, without queueing, whether the transactions that now use Levada's tables end within 3 s. If they do, it queues for `levada.meta` and the ledger for at most 3 s together.
Any other lock still gets 200 ms. The same upgrade took 1.5 s. A dump fails the first step, so it now costs the app's writes nothing.

**Test.** `TestAnUpgradeGetsPastSlowWritesThatOverlap`.

**Cost.** An attempt holds up writes for as long as the running mutators take, up to about 3 s. It still cannot get past mutators of over 3 s that always overlap; the log and the guide say so.
A mutator that holds the ledger and then writes a table with a generated column needs `levada.meta`, so it can deadlock with an attempt. Postgres then ends one of them, usually the attempt, which is made again. If such mutators always overlap, nearly every attempt fails ([G35](G35-an-upgrade-deadlocks-with-generated-columns.md)).

**What lost.** To double the patience at each failure would make writes wait for seconds, again and again, throughout a dump. To wait long for `levada.meta` alone failed, since a mutator holds only the ledger.
