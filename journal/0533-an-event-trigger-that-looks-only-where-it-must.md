# 533. An event trigger that looks only where it must

**The problem.** After every DDL in the database, the event trigger rebuilt the description of every synced table and compared it with the stored one. With 100 synced tables,
an unrelated statement took 47 ms instead of 0.3, and 85 to 125 ms on a busy machine. It also meant that any role's DDL under `REPEATABLE READ`, overlapping a migration, ended the epoch.

| option | verdict |
|---|---|
| Sum the `xmin` of the watched catalog rows, as the tailer does without a trigger | Not built. It still reads some 2,000 rows for 100 tables, and grows with them. |
| Look at the tables that this backend has locked, in `pg_locks` | Not built. It needs no list of commands, but reading `pg_locks` stops the lock manager for every session, and a long migration's locks pile up. |
| Ask the command what it touched | **Chosen.** |

The trigger maps the command's objects to synced tables through `levada.watched`, which lists each table's partitions and indexes. It also follows the partition tree both ways,
a type to the columns that use it, and a name to a table that is wanted under it. A command of a kind that it does not know still makes it look at everything. Postgres reports dropped objects
only to an `sql_drop` trigger, so there is now a second one; an installation that lacks it looks at everything after a `DROP`. The commit is "Make the event trigger look only at the tables that a command touched".

Median of 41 statements, in ms, with 100 synced tables of 16 columns, on a machine with a load of about 75 on 32 cores:

| statement, on an unrelated object | no trigger | before | now |
|---|---|---|---|
| `CREATE TABLE` | 0.16 | 86 | 0.40 |
| `ALTER TABLE … ADD` | 0.07 | 83 | 0.40 |
| `CREATE INDEX` | 0.17 | 112 | 0.50 |
| `DROP INDEX` | 0.14 | 107 | 0.32 |
| `ALTER TYPE … ADD VALUE` | 0.05 | 102 | 0.15 |
| `CREATE FUNCTION` | 0.08 | 125 | 0.09 |

A session's first DDL takes about 6 ms, to compile the functions. Adding a column to a synced table went from 110 ms to 6. The first version took 1.0 to 1.2 ms for the first three rows: its recursive queries
used `UNION`, for which Postgres sets up a hash table at each call. Partition trees have no cycles, so `UNION ALL` does.

## Swapping a primary key

`DROP CONSTRAINT pkey; UPDATE …; ADD PRIMARY KEY` failed at the `UPDATE`, because Postgres refuses to update a published table that has no replica identity. The tailer took such a table out of the
publication, but it cannot see into an open transaction. The trigger now does it. Setting `REPLICA IDENTITY FULL` would also have worked, but changes the app's own table. A new key means that the table is filled again
in any case, so nothing is lost by leaving the publication. Without the event trigger, the app must still run `ALTER TABLE … REPLICA IDENTITY FULL` first.
