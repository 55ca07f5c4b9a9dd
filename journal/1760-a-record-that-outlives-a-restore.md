# 1760. A record of writes that outlives a restore in place (not built in)

Replaced by [2040](2040-the-operator-says-when-a-restore-begins.md).

**The problem.** A restore in place takes the ledger back and leaves a table that its dump lacks. A write can then be [applied twice](bugs/CK10-a-full-device-repeats-a-write-after-a-restore.md) to that table, or [be given up though it only waited](bugs/CK9-a-waiting-write-to-a-table-that-the-dump-lacks.md).

**No better rule can mend that.** Take a device that is backed up with one queued insert, and a dump of the same moment. There are two ways to go on:

1. The device sends the insert, and is then restored from its backup.
2. The device stays offline, and the app inserts an equal row itself.

Now restore the dump. The device's storage is the same in both, and so is every table. The insert must be dropped in the first and saved in the second.
A device that is too full to note what it sends is in the same position. So a fix needs a new record, in a place that the restore leaves.

| place | verdict |
|---|---|
| Any table | A dump can have every table that an ordinary role can make. |
| The nodes' folders, or the slot | They would narrow both bugs. But a folder may be lost, a node may lack the last commit, and the restore can cost the slot. |
| A large object for each run of an app, replaced by a new one at each write | It works, since `pg_restore --clean` removes only the objects that its dump has. It was tried, and costs too much. |

**The trial** was plain SQL on Postgres 15: the upsert of `levada.origin` and one insert, with and without that object. After a restore without the audit table, the objects still named the last write of each run, and the table of origins did not.

| | without | with |
|---|--:|--:|
| Writes a second, 4 connections on 3 cores, two runs | 17,400 and 21,900 | 7,700 and 8,400 |
| WAL for a write | 259 bytes | 1,450 bytes |
| `pg_dump` with 50,000 more runs | 0.2 s | 6.9 s |
| `pg_restore --clean --single-transaction` of that dump | 0.2 s | fails with "out of shared memory" |

**The choice.** It stays out. A run is never forgotten, so the objects would only grow, and ordinary restores would fail for the sake of a rare one. `vacuumlo` would also delete those that no table names, which after a restore are the ones that matter.
