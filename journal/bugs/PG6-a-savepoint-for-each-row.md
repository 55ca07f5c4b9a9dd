# PG6. A job with a savepoint for each row delayed all commits

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** After a job of a million such rows, the next commit took 57 to 85 s on Postgres 15, and over 120 s on 17.

**Cause.** That of [PG5](PG5-a-restart-after-many-savepoints.md), and two more. Postgres is silent for long while it decodes such a job, so the tailer gave the stream up after 10 s, and Postgres began again.
And once the job has filled `logical_decoding_work_mem`, at about 400,000 rows by default, Postgres writes a file for each further row. Postgres 15 also searches all the subtransactions each time.

**Fix.** That of PG5. The tailer asks Postgres whether a silent stream's process is at work, and waits if so. It also watches its slot's statistics (`upstream/spill.go`).
If Postgres spills only tiny pieces, the stream starts again with four times the memory, up to 16 times the setting ([FO2](FO2-a-bulk-insert-after-savepoints-took-gigabytes.md)). It starts once more, with the usual memory, when its slot has passed the job.
To spill such pieces saves Postgres nothing, since it reads them all back at once at the commit.

**Tests.** That of PG5, `TestAStreamIsKeptWhilePostgresIsAtWorkOnIt` and `TestAJobWhoseSavepointsOutgrowTheDecodingMemoryGetsMoreForAWhile`.

**Cost.** Each new start takes 0.15 s, and then decodes the job so far again. Until the memory is given back, another large transaction can use it too.

| rows, each under a savepoint | Postgres alone | before | now | Postgres's memory now |
|---|--:|--:|--:|--:|
| 1,000,000, on Postgres 15 | | over 120 s | 1.8 s | |
| 1,000,000, on Postgres 17 | 117 s | 101 s | 1.9 s | |
| 2,000,000, on Postgres 15 | | | 7.2 s | 1.3 GB |
| 1,000,000 synced rows, on Postgres 18 | | | 8.5 s | 0.65 GB |

Those are single runs on a shared machine, from the job's commit.

**What failed.** Turning streaming off was not enough: the million rows then took 350 s, in four streams. Waiting for a silent stream only made Levada as slow as Postgres with its defaults.
A larger fixed setting was not built. It would move the threshold, and give every large transaction that memory.
