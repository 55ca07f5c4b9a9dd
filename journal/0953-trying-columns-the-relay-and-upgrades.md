# 953. Trying waiting columns, the relay and the upgrade

Three designs were tried on real processes by somebody who had not written them: [columns that wait](0915-a-column-is-synced-only-if-named.md), [the relay](0930-event-triggers-by-default.md) and [the rolling upgrade](0931-upgrades-between-real-builds.md). There were four holes.

## Who saw a migration first decided what was synced

The lab's `migrate-no-trigger` failed on quaydesk, because a listed column waited after it was dropped and added again. The first guess was that the fault had to name the column. That was wrong: the column was listed when its migration ran.

Without event triggers, `levada apply` can be the first to see a migration. `levada.admit` then took the migration and the new configuration as one step. We ran its table of cases in that order too, and three had another result. One was a leak: a family's renamed column was admitted with no rule over it.

`levada.admit` now first takes the migration under the last configuration, by calling itself. That is three lines, and the lab's fault is unchanged.

## Dropping a column stopped `levada dev`

`levada init` lists every column, and a listed name that Postgres lacks was an error. So after any `DROP COLUMN`, `levada dev` would not start, and `generate` and `apply` failed.

| option | outcome |
|---|---|
| `levada dev` takes the name out of the file. | Not built. A change of branch, or a replay of the migrations, would unlist columns that come back. |
| Accept every unknown name. | Not built. A misspelling would pass. |
| The note remembers the listed names that once stood for a column. | Chosen. A drop now gets the same notice as a rename. |

A new database still refuses such a file, until `levada columns update` has been run.

## The relay's check made migrations quadratic

`left_behind` read all of `pg_trigger` four times for each statement, and looked up a function by name for each deferrable row. Some frameworks make every foreign key deferrable. These are means of 200 trivial `ALTER TABLE`s, beside 2,000 tables with 4,000 such keys, on Postgres 15 without fsync, on a busy machine:

| | ms |
|---|---|
| Levada not installed | 0.2 |
| before, as the tables' owner | 64 |
| now, as the tables' owner | 1.1 |
| now, as a superuser | 8.2 |

Two changes gave that. The check is skipped if Levada's role has the rights of the user who logged in, since there is then nothing to steal. And the check looks the function up once, and passes over foreign keys, which Postgres checks as their tables' owners. The last row shows the second change alone.

We considered deleting the check, since the relay is no sandbox even with it. It stays because it stops the plain ways to a superuser's rights, and now costs the usual migration nothing. A superuser's statement still grows with `pg_trigger`, which has no index that would help.

## `levada setup` could fail a migration

The check compared the versions of the relay's rows in `pg_proc`. Running setup again writes new versions, so a migration that was inside the trigger just then failed, with a message about tampering. The check now compares the rows' contents.

## What held

- **Bytes on a client's socket,** on Postgres 15 and 17, with triggers and without, had no value of a waiting column. We tried added and generated columns, an attached partition, a swapped table, a migration while stopped, and rejections by constraints. A rejection does name a waiting `NOT NULL` column, as it would an excluded one.
- **Migrations through the relay** worked with deferred constraints, held cursors, temporary tables, prepared statements and transactions, extensions, `SERIALIZABLE` and `CONCURRENTLY`.
- **`pg_dump`, `pg_upgrade` and `CREATE DATABASE ... TEMPLATE`** worked. `pg_restore` gave the documented errors, and `levada doctor` named the remedy.
- **A rolling upgrade by hand,** with an old and a new tailer, an old node that crashed midway, and a secret column added at each step, sent none of those columns.
- **The black-box check** had only had triggers with a superuser. Two thirds of such runs now have an ordinary role. Four runs held, under 39 faults.

The lab's `migrate` refuses queries on tallyboard by design, since it renames and drops their columns. A run had 23,092 misses, and one of `ee4c080f` had 23,025. On three cores of a busy machine, one of our two runs failed because migrations cost clients their sockets, as did both runs of `ee4c080f`. Other work shared the cores during our failed run. That failure is the known issue P51, and is not mended here.

## A test that failed by chance

One test shows that polling lets a commit pass a stalled migration. If the tailer looked while that migration still waited for a standby, the tailer rightly went on waiting, and the test hung. A pause of a second reproduced that. The polling half now starts its tailer again after the standby is gone, and asserts the same.

The product gained about 25 lines.
