# FO2. A bulk insert after many savepoints took Postgres gigabytes

**Found by.** An independent tester of the fixes, before any release.

**How it showed.** One transaction had 50,000 savepoints and then a plain insert of 1.3 GB. Postgres's sender took 1.5 GB in place of 91 MB.

**Cause.** Postgres spills a large transaction after its subtransactions, and counts each. The fix of [PG6](PG6-a-savepoint-for-each-row.md) judged in the midst of that, saw only tiny pieces, and raised the memory again and again.

**Fix.** Spills are judged only once the sender has spoken since, and are futile only if they freed under half of the memory. The memory grows to at most 16 times the setting.

**Test.** `TestALargeTransactionThatIsSpilledWithItsSavepointsGetsNoMoreMemory`.

**Cost.** Such a transaction is as slow as in Postgres's own decoding. So is a job of over about six million savepoints, unless the operator raises the setting.
