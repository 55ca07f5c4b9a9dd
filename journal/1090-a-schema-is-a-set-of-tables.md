# 1090. A schema is a set of tables

**The problem.** With 500 tables of 20 columns, a first start took 28 to 45 s, each migration stalled every client for 0.25 to 0.7 s, and a new client was sent 983 KB to show one row.
With 1,000 empty tables, no node became ready within 100 s. Everything about a schema was one value, which each stage read, copied and encoded whole.

Figures are single runs of `go run ./lab/ceilings tables -rows 20000 -costs`, on a machine whose load was 20 to 35 on 32 cores. Trust only large differences.

## Where the time went

| | for 500 tables | how often |
|---|--:|---|
| reading every table's shape from the catalog | 1 to 1.6 s | 11 times in a first start; every 5 s afterwards; and before a delivery, after any migration, where Levada polls |
| the event trigger, on `CREATE PUBLICATION` | 6.8 s | once |
| copying the tailer's state through JSON, and assembling its schema | 200 ms | each note |
| writing that state to `levada.revision`, before the delivery | 44 ms | each note |
| a flush of all memtables, for which the next migration waited | not measured apart | each schema |

## What changed, and what each part gained

| change | first start | a bystander behind 20 added columns |
|---|--:|--:|
| before | 27.8 s | 5,176 ms |
| **Stamps.** A sum of hashes of a table's catalog rows is stored beside its note. Only a table with a new stamp has its shape read. | about 18 s (1) | |
| **Cheaper shapes, read less often.** Each type is described once for a table. A first epoch publishes before it notes, so it notes once. A shape went from 3.0 to 1.3 ms, and from six readings to three. | about 9 s (1) | |
| **Shared entries.** A draft of the state copies only the entries that it edits. The log carries an amendment, and `levada.revision` a partial row. | 7.0 s | 31 ms |

(1) With a like schema that has text columns, and so costs more.

**The 31 ms misled us.** A new column is no longer synced until it is named, so those migrations made no new schema. With `sync_new_columns`, as the measure now has it, the
bystander waited 2,032 ms. All of that was under the engine's lock: parsing every rule and declared query twice, and encoding the clients' schema three times.

**A stamp must cover all that a shape reads.** We first meant to stamp only the rows that the poller already watched, and to sweep a few tables at each look for the rest. But then a small
schema would be swept whole, and no test would find a gap. So the stamp is complete, and a test makes 27 kinds of change and requires a look to notice each. A stamp that is new while the shape is not,
as after a `GRANT`, is remembered by the session and not written, since a write would tell the poller that it had made a note. Partitioned tables without event triggers have no stamp: a partition that came and went leaves no row to hash.

**Why partial rows, and not a row for each table.** A reader wants the state at one version, and a process of the last release reads the latest row whole. So the reconciler makes the latest
row whole in the background, at most every 5 s. Merging the rows in SQL was rejected, because `jsonb` reorders keys, and tailers compare those bytes.

**No flush.** A changed table gets a new memtable in the same arena, with up to 4,096 rows carried over. Only a larger memtable is frozen, as all were before.

## Clients get a subset

With over 64 tables, a new replica is told only of the tables that its queries have named. The schema's id lists their numbers, so a node remembers nothing, and a returning client has its subset again.
A further table comes as an ordinary change of schema, which both clients could already apply. That rewrites the replica's storage once for each new table. An additive message would spare that, but needs a new kind of entry in the device's log.

A replica that has the whole schema keeps it. Shrinking would have to drop rows of tables that the record still names, for a gain only on devices from before this change.
A small schema is sent whole, because then an offline Go client can show writes to any table, and `status.outdated` judges every table at once.

The Go client found one trap. After a restore, it dooms a write that names a lost row by its key, and it took the key's name from the schema. For a table outside its subset it now tests every column.

## Backfills

A backfill of 500,000 narrow rows ran at its default limit, 19,000 rows a second. Postgres took 13.6 ms for each chunk of 1,000, and the tailer waited for each to come back through the WAL before it asked for the next.
With a limit of 100,000, four chunks on their way, and no function call for a row that is not too long, it ran at 69,000 to 77,000, under a load of 70 to 85. Adding up a row's sizes before searching for its longest value took a chunk from 9.5 to 8.1 ms.
So Postgres's one process allows about 120,000, which is now the limit.

## Partitions that go

Dropping the oldest of 30 partitions emptied a list of the newest rows for 50 s, since the copy did not know which rows had gone and the table was backfilled. Now the list is never empty.
A partition's column is always part of the key, so its bounds name its rows. The tailer sends those bounds as one op. We weighed three ways for a node to apply that, and built the last.

| way | why not |
|---|---|
| Find the rows, and delete them as a commit does | No index need begin with that column. The scan and some 10 µs a row would hold up every client. |
| A new schema, whose cast drops the rows | Clients of other tables would be told that the table was gone until they had moved, and one key could be alive in two layers. |
| Each run keeps the bounds with a tick, and tests a row when it comes to it | Chosen. Everything above the run sees those rows as dead. The next merge drops them. |

The price is one rewrite of the table's runs for each drop, and slower scans until then. Only a note from the migration's own transaction counts: after a late one, a default partition could already have new rows within the same bounds.

## What is left

- With 1,000 tables a node answered after 23 s, under a load of 70. With 5,000, the first copy ran out of Postgres's lock table, since each worker locks every table at once.
- From Postgres 17, and without event triggers, each delivery still hashes the catalog rows of all tables.
