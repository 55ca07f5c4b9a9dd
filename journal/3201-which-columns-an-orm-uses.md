# 3201. Which columns an ORM uses

## The problem

The manual says that a mutator waits for the backend's release if it uses a synced column that a migration has changed, with `tx` or an ORM. For `tx` the backend knows the columns. For an ORM it compared nothing unless Postgres missed a name.
So Prisma and Drizzle cut the cents off a column that had become `numeric` (CON1), and Drizzle left a new column NULL (CON8).

## The options

Only the chosen ones were built.

| for a changed type | why, or why not |
|---|---|
| Compare every column of each table that the transaction has locked | Every mutator on a table would wait for a change to any of its columns. `pg_locks` also takes all of the lock manager's partitions. |
| Compare the types in each result | It misses what is written, and what is tested. |
| **Compare the columns that a statement names, of the tables that it names** | The backend already splits the app's SQL into words. An ORM names each column that it uses, or has a star. A namesake in another schema can only make a write wait while a migration is unreleased. |

| for a new column | why, or why not |
|---|---|
| Wait if the arguments have a field that is named like one | An argument `reason` would wait for a new column `reason` that it has nothing to do with, in the documented order of releases too. |
| **Note the fields that the ORM drops or refuses** | Drizzle's dialect is given each row, and Prisma's error names the field. Kysely sends every field. |

The second relies on two methods of Drizzle's dialect and on the wording of Prisma's errors. The tests run both libraries, so an upgrade that changes those fails them.

## What it does not see

A view or a function that reads the column, and an `INSERT` without a list of columns.
