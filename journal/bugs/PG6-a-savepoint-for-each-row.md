# PG6. A job with a savepoint for each row delayed all commits

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** After a job of a million such rows, the next commit took 57 to 85 s on Postgres 15, and over 120 s on 17.

**Cause.** That of [PG5](PG5-a-restart-after-many-savepoints.md), and a second one. Postgres is silent for long while it decodes such a job. The tailer gave the stream up after 10 s, and Postgres began again.

**Fix.** That of PG5. The tailer also asks Postgres whether a silent stream's process is at work, and waits if so.

**Tests.** That of PG5, and `TestAStreamIsKeptWhilePostgresIsAtWorkOnIt`.

**Cost.** A job whose rows do not fit in `logical_decoding_work_mem` is still slow, as Postgres itself is. On Postgres 15, we did not measure whether the million rows now take longer than with streaming.

| rows, each under a savepoint | Postgres alone | with Levada |
|---|--:|--:|
| 400,000, on Postgres 15 | 1.3 s | 0.7 s |
| 1,000,000, on Postgres 17 | 117 s | 101 s |

Those are single runs on a shared machine, from the job's commit.

**What failed.** Turning streaming off was not enough. The million rows then took 350 s, in four streams.
