# Restores on trial

## The question

A queued write may run only if Postgres has everything that its device had seen. Otherwise it is *held* for a person. [A model](2202-a-model-of-held-writes.md) checks those rules, and written tests check chosen orders on real Postgres.
This trial asks whether they hold when real restores, faults and load meet at random.

## The method

Three nodes served five TypeScript clients, each a process with SQLite storage. The clients made about 30 row writes and mutators a second, many by temporary ids, and some stayed offline across several restores. The app inserted too, and `--skip-ids` was mostly 0, so that lost ids went to new rows.

Each write carried the latest token that its device had seen, and the name of the row that it meant. A trigger noted whether Postgres had both, in a table and in the server's log, which no restore takes back.
After each fault, the checker demanded that every write was applied once or was on its device's list, that a harmless fault had held nothing, and that every client showed Postgres's rows.

The first 16 runs, on Postgres 15, 17 and 18, had 183 rounds and 52,721 writes, of which 20,104 were held and 16,512 retried.

| rounds | fault |
|---|---|
| 47 | crash, kill, lost slot, awaited failover, or a pause with nothing restored |
| 44 | files, with or without the nodes' folders; PITR; unawaited failover; back to the old primary |
| 50 | whole dump: in place, by `psql`, interrupted, twice, undone, older, into an empty database, or on another server |
| 18 | some tables, only rows, or no schema `levada` |
| 18 | two restores before one `levada resume` |
| 6 | a real dump of the last release, after the upgrade |

Five more runs began on the last release, and four of those restored its files, its dump or its rows around the upgrade. During the rounds there were 338 more kills of nodes, clients and `levada resume`. Nodes were frozen, and 13 devices were put back from a copy. One run had no event triggers.

No single restore or fault broke a promise, and `levada resume` skipped ids after an unawaited failover. Every find took two restores.

## Restores that looked whole

`levada resume` trusts the record of deliveries if it came in one dump with all tables. Three orders passed for that. In the first two, writes reached other rows and good ones were rejected. The third was found by reading.

| order | why it passed | now |
|---|---|---|
| Restore a part that has the schema `levada`, dump, and restore that dump. | The first restore replaces the pause, and a dump carries no OIDs. | A restore counts itself. |
| Restore a whole dump, and then a table from another. | We looked only for tables that were older than the dump's. | A dump makes all tables before any index, so a table that is newer than the ledger's key is another's. An empty one from a migration does not count. |
| Restore a whole dump, pause, and restore rows. | `levada pause` did nothing while writes waited anyway. | It sets its flag. |

For the first, the second dump must differ from the dump of a sound database. Only the chosen option was built.

| option | verdict |
|---|---|
| A tailer leaves a mark. | None may be running. |
| Keep the pause outside the schema `levada`. | Misses a database that was pieced together on another server. |
| A materialized view, which a restore refreshes. | Apps' jobs refresh every such view. |
| **A table of one row, whose check adds one to a count in the catalog.** | Chosen. Loading the row runs the check. `levada resume` clears the count, and holds all writes if it finds two. |

A check with a side effect is frowned on, but nothing else of ours runs in every restore. The count was first a comment, which `--no-comments` dropped. To hold all writes whenever it is missing would punish every sound dump made with that option.
So it is now the body of a function, which no option drops by itself. A dump that leaves out the table's row cannot count, and holds all writes.

## A held write that no retry could save

Postgres keeps the highest settled number of each run of the app, and a row for each held write. A second restore takes that row back. Once a later write of the run was settled, every retry was refused as a repeat. That struck dozens of writes in most long runs.

Letting a second retry pass would let two copies of a device apply a write twice. A row for each number that a run passes over would let one write cost 10,000 inserts. So `levada.skipped` keeps those numbers as ranges, the latest 64 of each run, and a retry takes its number out.
A shared transaction pays one more index lookup for each client, which was not measured.

## What is left

- After a restore is undone, the TypeScript client has forgotten a real id that is good again, and a write by its temporary id is rejected (HW1, in 2 of about 20 undone restores). The Go client keeps such ids, and passes. Doing the same in TypeScript was tried and taken back: when only the ledger had gone back, with no new generation, a queued delete reached the row that had the id by then (`temporary.test.ts`). The Go client was not checked for that.
- After an undoing, or on a device from a copy, a held write can be saved already without `maybeSaved`. Its retry is refused, so none was applied twice.
- Without a pause, a write can be saved while a restore has dropped its table's triggers, as the limits say.

Not tried: browsers and tabs, the last release's clients, `apply_after_restore`, partitions, real power cuts, and `pg_upgrade`. Answers were compared with Postgres after each round, and during it only for a torn pair of rows.
