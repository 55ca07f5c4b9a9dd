# Seal the identity, and let the operator end a restore

## The problem

A dump is restored over many transactions: tables, rows, and then keys, constraints and the publication. Levada must let no write in meanwhile, must add
nothing that the dump will make, and must afterwards tell clients that saved writes are gone. Postgres says neither that a restore has begun nor that it has ended.

So Levada guessed: from `application_name`, from the settings at the top of a dump, from statements in capitals, and from one quiet second in the catalog.
Five open bugs were wrong guesses, in both directions. A restore by `psql` without the event trigger passed for a migration (O11, O303). A migration after a baseline
from `pg_dump` passed for a restore (O143). A pause passed for the end (O34, O402). Each earlier repair had added one more sign.

## The design

A dump carries numbers, but makes new objects. So the schema `levada` stores the system id and the OIDs of the database, the ledger and each synced table.
While the catalog differs, no write is saved or rejected, and replaced tables are neither published nor served. Only `levada resume` accepts the difference.

- A table counts if a rule lets clients write it, or if a tailer has seen a client's transaction change it. Any other table may be swapped, unless the seal is broken already.
- Partitions are not sealed. Splitting a default partition makes another of the same name, and that must need no command. The price: the restore of a single partition
  used to expire the client ids by itself, and now takes `levada resume --rows-only`.
- Each resume draws a new *turn*, which is part of the ledger's number that every write carries. So each node is fenced by itself until it has followed the resume.
- If the ledger came with the tables, it knows which writes were lost, and ids stay valid. That also covers `pg_upgrade`, which changes only the system id.
  If the ledger stayed and tables were replaced, the secret changes.

## What a write checks

[A later trial](0965-trying-the-seal.md) replaced these checks, and let writes go on beside a dropped table.

| option | cost for each check | outcome |
|---|---|---|
| Every sealed table | 31 µs at 5 tables, 95 µs at 200, 1.7 ms at 5,000 | Used up to 200 tables, and for every rejection. |
| A flag that the table's note sets | 61 µs at 5,000 | Exact with the event trigger. Without it, late for as long as no tailer runs. Used at the claim, above 200 tables. |
| That flag, and the tables that the transaction has locked, from `pg_lock_status` | 0.15 to 0.3 ms at 5,000 | Used at the commit, above 200 tables. It needs nothing of a mutator's backend. |
| A cached plan that depends on every table, so that Postgres invalidates it | not built | Every `ANALYZE` would cost each connection a new plan. |

These are the best of 15 runs of 100 calls, on Postgres 15 and a busy machine. Each includes 17 µs for the system id and the ledger. A write makes two checks: one at
its claim, and one from a deferred trigger on the ledger. The second is needed because a write can wait for the lock of a table that is then replaced.
The effect on the throughput of writes was not measured.

## What failed, and wrong guesses

- **Answering "stale" at the claim.** A backend reports a refused claim as done, and the node then rejects the write as unclaimed. If an apply mends the seal between
  those two steps, the rejection commits. This was found by reading. The check now raises `55P03`, which nodes and backends already retry.
- **Letting writes to other tables go on while one is only dropped.** That is kinder to whoever retires a table in the wrong order. But a restore drops its tables one by one, and would
  lose those writes. It was not built; all writes wait, and an apply ends the wait.
- **"The writes wait, so none is lost."** They waited, and then `client_expired` made each of them `unknown`. The ledger that stayed knows which were never applied, so the
  error now has `resend_from`. The last 16 secrets are kept, since a client whose first write waited has no ledger row to show that the ledger would know.
- **"The operator's file decides the columns."** Over a backup without the schema `levada`, a table with no list got all its columns, and an older test showed a dropped secret
  column being sent. The first node that has an earlier copy now withholds what that copy lacks.
- **The publication goes before anything shows a restore.** A tailer can make another in that gap. It drops that one again once the ledger is gone.

## Under load

Twenty clients wrote without pause through two nodes while `pg_restore` ran, once for each kind of dump. No write was rejected, and each that was saved after the restore was in Postgres.

| dump | saved | `unknown` |
|---|---|---|
| whole, in place | 2,664 | 0 |
| `-n public`, in place | 3,282 | 0 |
| `-N levada`, in place | 2,673 | 1 |
| `-N levada`, into a new database | 2,439 | 20, one for each client |

In the last case no ledger is left. A node's copy has one, but nothing proves that the backup is older than that copy, and a wrong guess would apply a write twice.

## The cost

Sync no longer goes on by itself after a dump, `pg_upgrade`, or the swap of a written table. Every resume makes the nodes copy again.
With [the sequences](0901-move-the-sequences-on.md), this added about 1,300 lines outside tests and documents, and deleted 650.
