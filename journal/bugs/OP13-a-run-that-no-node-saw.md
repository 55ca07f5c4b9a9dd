# OP13. A queued write reached a row of a run that no node saw

**Found by.** The project's own review of [1320](../1320-a-write-carries-its-basis.md).

**How it showed.** Postgres's files were restored, the app inserted, and Postgres was restarted, all before Levada ran. A queued delete of a lost row then deleted a new one.

**Cause.** The start of this run was taken for the end of the last recorded one. The rows of a run in between passed for the backup's.

**Fix** (`levada.witness`). Before it delivers rows, the tailer puts the WAL's position and a transaction id into two logged sequences. A run reaches only as far as those, its marks and its ledger rows show.
Checkpoints are no longer consulted. So every row that was synced before a backup counts as kept, also after a promotion, where the last second's rows used to be refused.

**Tests.** `TestAQueuedWriteReachesNoRowOfARunThatNoNodeSaw`. The test of writes from a lost history now lets its first rows be synced before the backup.

**Cost.** One more round trip and one asynchronous commit for each group of commits that is delivered. It was not measured.
After a restore, a queued write is refused if its row is in the backup but had not been synced by then, as when Levada was stopped.

**Turned down.** Finding out whether Postgres has run in between. SQL shows no count of starts, and to read the WAL takes rights that Levada's role lacks.
