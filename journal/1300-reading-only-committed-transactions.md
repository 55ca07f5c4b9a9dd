# 1300. Reading only committed transactions

**The problem.** Since [1060](1060-staging-open-transactions.md), Postgres streamed large transactions while they were open, and nodes made their rows ready. A tester then showed, without Levada, that this stream can be wrong.
If a transaction rolls back to a savepoint beside another session's migration, Postgres leaves out committed rows ([PG1](bugs/PG1-a-rollback-to-a-savepoint-lost-a-row.md)), or fails for ever ([PG2](bugs/PG2-an-error-of-decoding-repeated-for-ever.md)).
The small decoding memory that streaming needed also made savepoints very slow ([PG5](bugs/PG5-a-restart-after-many-savepoints.md), [PG6](bugs/PG6-a-savepoint-for-each-row.md)).

## The options

1. **Stream, with more memory.** The tester's case passes at 64MB, but a larger rollback would meet the same fault. Not built.
2. **Stream, and read a doubtful stretch again.** Nothing in the stream says that a row is missing. Other sessions' commits may lack rows too while the job is open, and those have been delivered by then. Not built.
3. **Keep streaming behind a switch.** Nobody could know when that is safe. Not built.
4. **Ask only for committed transactions,** and leave the memory to Postgres. This was the second fault that we met in Postgres's streaming, so we chose this.

The tailer's previews and detours, the log's stages and the copy's stages are gone. The commit `ba107268` has them all.

## What it costs

The longest wait of a client that reads another table, by `lab/ceilings bulk`. Each figure is one run. The columns differ in more than the code: the first had ten cores, and the second four, on a machine that was running all of CI.

| behind | staged, at `37f28c23` | now |
|---|--:|--:|
| one update of a million synced rows | 40 ms | 17.5 s |
| an insert of five million unsynced rows | 17 ms | 8.5 s |
| commits of 20,000 rows | 55 ms | 0.42 s |
| an insert of a million rows that have only a key | 5 s | 13.0 s |

In that run, `pg_recvlogical` alone took 12.7 s for the update.

## A wrong guess

We expected this alone to make savepoints no slower than Postgres's own decoding. But Postgres now decodes a whole transaction in silence, and the tailer kept cutting it off. PG6 has the rest.
