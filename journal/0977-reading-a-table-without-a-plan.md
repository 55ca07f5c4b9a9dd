# 977. Reading a table without a plan

**The problem.** A trial app had the usual index on `f_unaccent(title)`, whose body calls `unaccent` without its schema. No table was synced, `levada dev` blamed open transactions, and `levada doctor` found nothing.
To plan any query of a table, Postgres parses the SQL functions of its indexes and statistics in the session's search path, and Levada's path has only `pg_catalog`.

## Options

| option | result |
|---|---|
| Plan in the app's path | Built earlier, and undone: [a guest's code ran as Levada](bugs/G400-a-guests-function-ran-while-a-copy-was-planned.md). |
| Planner settings | `constraint_exclusion = off` keeps checks out of planning, and is now set. We know of no setting that does so for indexes or statistics. |
| Levada runs `ALTER FUNCTION ... SET search_path` | Not built. It changes the app's function, to a path that Levada has guessed. |
| A private schema of functions that only stand in for the app's while the body is parsed | Not built. It might serve every read, but it adds a schema to the path, and does nothing for types, operators or dictionaries. |
| `COPY table (columns) TO STDOUT` | **Chosen.** It has no plan, so it needs no path. |
| The same without a lock, for a backfill of any size | Not built. The tailer would have to remember every key that changed after the snapshot, and all tailers would have to agree on which rows to drop. |

## The design

The catalog lists the relations whose indexes or statistics lead to such a function, and an `EXPLAIN` of each says whether planning fails. Other tables are read as before.
A first copy reads each failing partition whole, in text, since a binary `COPY` cannot print the columns that have no usable binary form.

A backfill needs rows as they are at its commit, and without a plan it can lock no row. So it locks the table against writers and sends it as one chunk, up to 16 MiB on disk and 32 MiB of text.
The wait for the lock, and each statement under it, ends after 1.5 s.

## What is left

`COPY` refuses generated columns, and a larger table must not be locked. In both cases the log, `status`, `doctor` and `dev` give Postgres's error and the `ALTER FUNCTION` that ends the wait. So G300 stays open for those two.
The speed of this copy was not measured. The change has 615 lines added and 44 deleted, with tests.
