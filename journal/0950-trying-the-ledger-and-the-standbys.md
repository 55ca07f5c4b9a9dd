# 950. Trying the ledger and the standbys

Entries [920](0920-the-operator-names-the-standbys.md) and [925](0925-temporary-ids-that-survive-a-restore.md) to [927](0927-forbidden-when-the-rule-is-unsure.md) were tried by somebody who had not written them.
The runs under load found one stall. Every other hole came from reading the code and then writing a sibling of a closed bug.

## What held

| trial | result |
|---|---|
| Four black-box runs with an asynchronous standby, on Postgres 15 and 17 (seeds 9501 to 9504; the last two after most of the fixes) | 46 faults, of which 18 were failovers or restores, and 10,013 saved writes. No promise was broken. |
| Go clients write while two real standbys pause, stop and die, real backups run, a slot is dropped, and the standby that was away is promoted. On 15 and 17: with slots, without, and without `pg_read_all_stats` | None of 4,881 saved writes was lost. The `--never` replica held nobody up. A failover slot kept the epoch. |
| The same, but the `--never` replica is promoted | 42 writes were lost in each run, as documented. The epoch ended in spite of the failover slot, and clients agreed with Postgres. |
| `pg_dump`, `pg_restore --clean` and `levada resume`, with both clients | Temporary ids of surviving rows went on working, and the lost row's gave `missing_id`. |

## A trigger's source is no longer read for its assignments

Patterns over a trigger's source decided whether it might set a column that the rule reads. `SELECT … INTO NEW.name, -- why` with `NEW.owner` on the next line defeated them, as did two other spellings.
A duplicate key then told a stranger of a hidden row, and a write that the trigger would have mended was refused. Now any `BEFORE ROW` trigger counts.

That alone would make every value that is too long, and every error of a validating trigger, read `forbidden`, since the stand-in for the table fails too. Two facts keep those answers.
Postgres says whether an error came from `RAISE`. And if the empty stand-in fails with the same SQLSTATE, the failure owed nothing to the table's rows. A list of harmless SQLSTATEs would not do: an entry too large for a second index fails only if the first index had no duplicate.

| an insert into a table whose trigger sets an unrelated column; mean of 30 | before | after | with a heartbeat |
|---|---|---|---|
| saved | 11 ms | 11 ms | 11 ms |
| a duplicate | 11 ms | 12 ms | 14 ms |
| forbidden | 11 ms | 243 ms | 25 ms |

Such a rejection waits until the node has passed every commit, in case it met a migration. On a quiet database that took until the next heartbeat, so the question now commits one.
Other costs: a stranger's write runs the triggers before it is rolled back, and a trigger that reads `TG_RELID` turns any broken constraint into `forbidden`. Whether a trigger reads that is still found in its source.

## A skipped insert

Entry 927 reported a skipped insert as saved whenever its key existed. Postgres raises no error there either, but it says `INSERT 0 0`, and Levada's client saw nothing: its values were dropped. Three assertions had been changed to expect that.

Our first fix answered `constraint` beside a hidden row. [That had failed before](bugs/G201-a-skipped-insert-tests-a-guess.md), and no test said so: a trigger that merges only new values then tests a guess.
Beside a hidden row, one must choose between that leak, refusing every merge, and saying saved. We say saved, as Postgres does, and there is now a test.
A row that the user may read is compared again, as in the last release. The read rule is consulted only in a second run, so other inserts do not wait for its tables.

## Standbys

| hole | fix |
|---|---|
| Dropping a slot forgot a standby that was only presumed. Without `pg_read_all_stats` every standby is, so a cluster manager could end the wait. | The exception is deleted. |
| Of two standbys with one name, one is away. The offered command said that there was one, and so forgot the other. | It offers the most that were connected at once. To offer every connection seen would leave sync stopped after a plain restart. |
| `levada standbys` could list as awaited a standby that nothing had recorded, if no tailer ran. | The command records what it sees. |
| A sender whose stream has ended loses its slot and keeps its last report, so it counted as a server without a slot. | Its state decides. |
| After a failover that kept the epoch, a write took 20 s in two runs. Its rejection waited for the node to pass a place in the former primary's WAL. A new epoch had hidden that, by closing the socket. | The wait ends when the node follows another primary. |
| The offered command silenced the alert while a missing grant still stopped sync. | The grant is a need of its own, from the first replica or backup that is seen. |

Without that grant Postgres shows a sender's name and slot, and little else. To forget such a connection can lose writes, and to remember it can stop sync, so it is still remembered.
The names `pg_basebackup` and `pg_receivewal` are still believed: otherwise a plain backup could stop sync. A standby that takes one of those names is never listed as awaited.

## The checkers

The check of real ids is stricter than it was. The black-box setup had begun to name its standby in every run, so the default went unchecked; runs with a superuser say nothing again.
The others still say `--never name:standby`, which hides a stall that the last release did not have: a broken handshake, seen without the grant.
