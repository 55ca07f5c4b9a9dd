# FG2. Rows that were restored into ready tables counted as lost

**Found by.** An independent tester of restores.

**How it showed.** Migrations made the tables of an empty database, and `pg_restore --data-only` brought the rows. Every queued edit was rejected.

**Cause.** The fix of [TP2](TP2-an-early-insert-counted-as-the-dumps.md) took a table with no row older than its key for one that the dump had empty, and that the app had filled.

**Fix.** Without a record, that holds only if the sequence has given a value since it was made or set. Its `log_cnt` shows that. Otherwise its value is the dump's.

**Tests.** `TestADumpWithoutARecordKeepsItsRowsAndNoLaterOnes`.

**Cost.** `log_cnt` is also zero after every 33rd value, and says nothing of a sequence that only a trigger uses. In those cases TP2 remains.

**Turned down.** Asking whether the key was made together with its table. After `pg_restore --schema-only` it was not.
