# Trying the seal: a missing table, the cost of a write, and a restore of only rows

[The seal](0900-seal-the-identity.md) was tried by someone who had not written it, with `pg_dump` and `pg_restore` under writing clients.
That found three faults. This entry replaces what entry 900 says about the checks that a write makes, and about dropped tables.

## A dropped table stalled every write

To drop or rename a table is an ordinary migration. Now only a *replaced* table, ledger or database stops all writes. A view that takes a
renamed table's name is no replacement, since no restore makes one.

A write that needs the missing table must not be rejected, because a restore may bring the table back. The hard part is to know which writes need it.

| option | outcome |
|---|---|
| Hold only the writes that name the table | A trigger's or a mutator's own SQL fails with `42P01`, and the write is lost. |
| Hold every rejection | One ordinary `forbidden` stalls its client until the apply. |
| Read the text of the backend's message | That is a guess from spelling, and a hand-written backend has its own. |
| **Hold a rejection unless something has judged the write** | Chosen. |

For a row operation, the SQLSTATE tells. A backend adds `"refused": true` when the mutator or a constraint said no. An earlier backend never says that,
so all its rejections wait for the apply, and none is lost. No write is given up meanwhile either.

Writes to other tables are now saved while a restore drops its tables one by one. They are lost like those of a moment earlier, and their clients are told.

Two smaller things followed:

- A table that only the app writes may be swapped while another is missing. It is marked as doubted, and is closed if the missing one then comes back replaced.
- `levada resume --migrated` forgets that mutators wrote the replaced tables. So a table that was written once, and is swapped every night, stops the writes once.
  The price: until a client writes that table again, a restore of that table alone goes unnoticed. A cascade still counts as a write, since a restore undoes that too.

## Each write scanned all tables twice

64 clients each updated one cell after another, with Postgres 15, the node and the clients on four cores of a busy machine. The builds alternated.
These are medians of three runs, in writes a second.

| | tables | ee4c080f | the first seal | | ee4c080f | now | |
|---|---|---|---|---|---|---|---|
| row writes | 10 | 3,045 | 2,264 | -26% | 3,488 | 3,275 | -6% |
| row writes | 200 | 3,448 | 2,207 | -36% | 3,827 | 3,535 | -8% |
| mutators | 10 | 285 | 278 | -2% | 285 | 276 | -3% |
| mutators | 200 | 309 | 264 | -15% | 309 | 310 | 0% |

The noise is large: the six last pairs of row writes differ by 4% to 23%. The mutators were measured before the second step below.
In every build a mutator cost Postgres about 8 ms, ten times a row write. Its statements' run times do not add up to that, and the cause was not found.

1. A claim now reads only the notes' flag. A row operation checks the tables that it has locked. Only a mutator's commit and a rejection look at every table,
   at about 0.3 µs each. `pg_lock_status` and its threshold are gone, so a mutator among 5,000 tables pays about 1.7 ms. This step left row writes 8% and 26% slower.
2. The claim no longer reads the system id from its file, since a node writes only in the history that it follows. A table is checked by its OID, with no `SET` clauses.

So without event triggers, a row write to an untouched table goes on until the tailer has seen the replacement.

## A restore of only rows mended the seal by itself

`TRUNCATE` of all tables broke the seal, and `pg_restore --data-only` brought back one that fitted, since no OID had changed. The schema `levada` is loaded before `public`.
So all 8 pending writes were let in, found no members, and were rejected as `forbidden`.

A trigger now leaves a comment on `levada.seal` when that table is emptied, and only `levada resume` or a new installation removes the comment. To compare the row's `xmin`
would need no trigger, but `pg_repack` changes that.

This is also why a test cleaner that empties the schema `levada` needs `levada resume`: it does just what such a restore does first.
Earlier releases went on once any synced table had a row, which was a guess.

## What held

With 8 Go clients, on a lone node, on two nodes, or as an ordinary role that polls: a whole dump in place, with `-j 4`, in one transaction and through `psql`; `-n public`; `-t`;
a restore that stops after the definitions and is run again; definitions and rows in two steps; a restored database that is renamed into place.
No pending write was rejected or lost, and each client that lost a write was told.

The same held for 6 TypeScript clients with row writes and mutators, through restores that paused twice: 5,720 writes, half with ee4c080f's backend.

One wrong guess in the check: that a write which is reported as saved after the restore must be in Postgres. Its commit can come before the restore, and be delivered after it.
The test now keeps a table of what was committed before.

## What is left

- With `-N levada`, each of the 8 clients had one write end as `unknown`, both in place and in a new database. In place the likely cause is that the restore drops the
  publication first, so a write is committed and never delivered.
- A node with an empty folder can still write, or sync a restored column of a table that lists none, before a node that knows better has returned.
- A mutator that runs `SET CONSTRAINTS ALL IMMEDIATE` is checked at that moment. A table that is replaced afterwards, and before the mutator locks it, is missed.
- Sequences that count down are now moved. Those that cycle are not.

Outside tests and documents, this added about 260 lines, and deleted 130.
