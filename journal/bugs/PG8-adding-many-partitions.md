# PG8. Adding many partitions to a synced table is slow (partly fixed)

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** One migration added 180 partitions in 42.5 s, against 1.0 s for a table that is not synced.

**Cause.** After each statement, the event trigger read all the partitions five times, and wrote each one's row of `levada.watched` again.

**Fix.** It reads them once, and writes only the rows that differ. The migration then took 8.8 s, in one run on a shared machine.

**Tests.** `TestATriggerReadsThePartitionsOnceForEachStatement`.

**Cost.** None that we know of.

**What is left.** Each note still has every partition, so the time grows by the square of their number. Only notes that hold a difference would end that.
