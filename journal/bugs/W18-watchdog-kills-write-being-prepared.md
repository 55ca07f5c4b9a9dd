# W18. A write of many shapes never reached a distant Postgres

**Found by.** The review of b9051ec.

**How it showed.** With Postgres 30 ms away, a write of 150 rows that named different columns was cut off as silent, again and again.

**Cause.** Each new statement was prepared in a round trip of its own. The watchdog found Postgres waiting for its client, and closed the connection with all that it had prepared.

**Fix.** An attempt prepares at most eight statements, and sends the rest unprepared in its one batch. Silence counts from the last answer. A long upload cannot be told from silence, so a write that was cut off gets twice as long each time,
up to what its size needs at 8 KiB a second. A small write never gets longer.

**Test.** `TestManyNewStatementsTakeFewRoundTrips`, `TestALongWriteOnASlowLinkIsGivenMoreTimeUntilItArrives` and `TestAWriteOfManyShapesSurvivesADistantPostgres`.

**Cost.** If a long write meets two silent connections in a row, the second is replaced later than the first.
