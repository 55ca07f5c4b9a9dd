# A dump that omits a table's rows

## The problem

`pg_dump --exclude-table-data` leaves a table's rows out, and its sequence's value too if the pattern matches that. After the restore every object is new, so the dump looks whole.
Levada's record of deliveries then vouches for rows that a device saw and the database lacks, and a queued write can reach a new row by such a row's id.

## Options

| option | verdict |
|---|---|
| Have the dump record which tables had rows. | `pg_dump` runs nothing of ours. A materialized view is filled at the restore, and an extension's filter needs an extension. |
| Hold every queued write after any dump, or after one in which a synced table is empty. | Exact. But most apps have an empty table or a future partition, so nearly every whole dump would hold everything. |
| Count the rows now and then. | Misses a table whose first rows came just before the dump. |
| **List each table before its first row is delivered.** | Chosen. |

The tailer adds a table or partition to `levada.filled` when the stream first changes it. At its start and after a migration it also adds those whose files are not empty, since rows also come by a copy.
That commits before the record of the delivery, so a dump that vouches for a row has its table's name. If a listed table comes back missing or empty, `levada resume` holds every queued write.

It costs 1 ms at a table's first change, and 17 to 25 ms at a migration with 1,000 empty partitions, on a shared machine.

## What failed

We first asked only whether the restored table was empty. Our own test defeated that, since its app inserts a row before `levada resume`.
A dump makes a table's indexes after its rows, so now only rows that are at least as old as the first index count. A restore in two steps makes the indexes first. The list itself shows which kind it was, and after that kind any row counts.

We later tried again, on paper, to tell the dump's rows from those that the app inserts before the indexes are made.

| option | why not |
|---|---|
| Record a witness row of each table. | The app's new row can have its key and its values, and any update or delete of the witness would hold all writes. |
| Record each table's count of rows with the fence. | The dump's snapshot is later than its fence, so the count is only a bound, and the app can insert as many. |
| Compare the rows' transaction with that of a table of ours that is loaded last. | A parallel restore has no last table, and the app can insert before it. |
| A `CHECK` on the app's tables, which is there before the rows, and notes who loads them. | Every write of the app would pay, and only a guess tells a restore's session from the app's. |

The two databases can be the same in every row, so no rule at `levada resume` is exact.

## What is left

- A row that the app inserts while the restore is still running looks like the dump's ([OP40](bugs/OP40-an-insert-hides-omitted-rows.md)). The procedure stops the app first.
- A table that the app had emptied before the dump looks like one that was left out. That errs towards holding, the command names the table, and `--whole` prevents it. `pg_upgrade` is exempt: it alone leaves rows that are older than their table.
