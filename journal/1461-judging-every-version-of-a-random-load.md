# 1461. Judging every version of a random load

**The problem.** An independent tester's differential test found [PG1](bugs/PG1-a-rollback-to-a-savepoint-lost-a-row.md) and PG2, and ours did not. The connector's random test had no migrations, and compared only its last state, with another copy of Levada's own making.

**The choice.** That test now runs one statement at a time in four sessions, and reads the tables by SQL after each commit. Every column of every version must match. The load has savepoints, prepared transactions, long values, changes of keys, generated columns, migrations and the upkeep of partitions. The tailer restarts, the slot is lost, and Postgres crashes.

It starts no nodes, since `TestRandomBulkJobs` already has clients, clusters, killed processes and a failover, with fewer kinds of migration. Neither has a failover that loses commits. CI runs six seeds, one for each Postgres with and without event triggers, in about 20 s on three cores. `make soak` runs 60.

**Whether it finds PG1,** on `ba107268`:

| load | seeds that failed |
|---|---|
| Single random steps | 1 of 30, with an error of decoding like PG2's |
| Also a job that undoes large work beside a migration | 0 of 6 |
| The same, but the job's first write is small, and to a table that was just truncated | 3 of 6, each for a partition's missing rows |

The three were those with event triggers. Without them, a new partition is backfilled, which we believe mends the copy.

**What it found** in today's code: [PG10](bugs/PG10-a-rollback-broke-the-stream-on-postgres-18.md).
