# 1081. The locks of a mint and of a copy

**The problem.** A mint published all tables in one transaction, so it needed a moment at which none was being migrated, indexed or vacuumed. Beside jobs that took turns it never got one (O502), and once it held on to its locks it could deadlock with the app (O450).
And each of a copy's eight workers locked every table, and kept the locks on their indexes. With 5,000 tables, a default Postgres ran out of shared memory.

## The mint

It still tries for all tables at once, without waiting. It then lets go, and publishes each busy one in a transaction of its own, waiting for that table alone. A published table needs no lock again, so the mint waits at most once for each.

| option | why not |
|---|---|
| Every table in its own transaction | A key can go between transactions, so each table's shape would be read again under its lock. That is 1.3 ms a table, and a commit, for tables that are nearly always free. |
| Leave a busy table to the reconciler | An autovacuum on the largest table would turn its first copy into a backfill. |
| Keep the publication across epochs | A lost slot [no longer begins one](1080-repairing-a-copy-in-place.md). Most causes that are left, such as a restore or a changed publication, are reasons to distrust it. |

## The copy

Only the first worker locks all tables. The others lock the large ones, which they share, and a small one only while they read it. A rollback to a savepoint after each part lets go of the indexes.
If a migration has queued behind the first worker, the others would wait behind it for ever, so they leave that table to the first. Its connection must answer at the end, or a `TRUNCATE` could have emptied the snapshot's view of a table.

With 5,000 empty tables a node now answered after 125 s, on a machine with a load of 75 on 32 cores. Before, it never did.

## What is left

The copy still has one snapshot, taken before its locks, so a job that truncates a table without a break keeps it from starting (G151). A snapshot for each table would need transaction ids in the log.
