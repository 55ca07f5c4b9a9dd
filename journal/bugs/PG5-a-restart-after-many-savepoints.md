# PG5. A restart after a job with many savepoints stopped sync for minutes

**Found by.** An independent tester of the connector to Postgres. A tester of histories found it too, as HS3.

**How it showed.** A job inserted 100,000 rows, each under a savepoint. The node restarted, and nothing arrived in 45 s. The slot's folder had 51,187 files.

**Cause.** Levada set `logical_decoding_work_mem` to 256kB so that Postgres would stream early. Postgres cannot stream what it reads again, so it wrote each subtransaction to a file.

**Fix.** The setting is left to Postgres ([1300](../1300-reading-only-committed-transactions.md)). The same case now takes 0.9 s.

**Tests.** `TestASavepointForEachRowIsDecodedInPostgresOwnMemory`.

**Cost.** That of PG1.
