# 1740. Old rows vouch within one run

Replaced by [2000](2000-a-fence-before-each-delivery.md).

**Problem.** A backup's [record of ids](1420-a-backup-knows-its-ids.md) lags behind its rows, so writes to the latest were rejected ([SK6](bugs/SK6-a-write-to-a-backups-latest-row.md)).

**Decision.** No client's write commits in a new run before a tailer has ended the last one. So a row whose transaction is no later than the ledger's latest came through the cut.
The tailer looks for such rows above the record once, before it streams, and stores the highest id with the cut. That can only spare a write.

| option | why not |
|---|---|
| Use the rows' age for every device | A former primary has clients' rows that its standby never got, and the standby gave their ids again. Only a device of the same run is known to have seen those very rows. |
| Take the highest old row | The app may have chosen that id, and the sequence may give the lower ones again. The search stops at the first younger row. |
| Look when a node takes a new copy | If everything is put back together, no node takes one. That was one of the two failed runs. |
| Look when a write is judged | By then other writes have updated the rows, and the write would wait for the table. |
| Keep the result in `levada.kept` | The tailer would wait for rows that nodes lock while they wait for the app's tables. |

A loss that a tailer finds only after it has marked the new run adds a second cut, with the same lagging record. So such a cut says that a tailer made it, and the result holds for it too. Any other cut switches the result off.

**Cost.** Two columns. After each start of Postgres, the tailer reads each sequence, and makes one indexed query of each table whose sequence is ahead of the record. It passes over a table that is locked for 20 ms. The time was not measured.

**Risk.** Suppose that a machine is restored with its memory, the app and a client write, and Postgres restarts, all before any tailer runs. The app's new rows then count as kept. Until that restart, queued writes are not judged at all.
