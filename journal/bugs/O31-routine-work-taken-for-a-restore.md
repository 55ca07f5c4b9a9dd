# O31. An app's routine work was taken for a restore, and sync never came back

**How it showed.** After `pg_upgrade`, a finished restore or a dropped publication, no epoch began for as long as the app kept refreshing a materialized view, locking a table or making scratch tables.

**Found by.** A tester of the fix of [O2](O2-writes-into-a-half-restored-database.md), which caused it.

**Cause.** Levada waited for a second with no strong lock on any relation, and no new table.

**Fix.** It counts only what a restore does once its rows are in. Such a statement either ends, and leaves a table that was already there with another index, constraint, trigger or policy; or it goes on, and then one transaction keeps a table locked for a whole second. The log names that process and table. Materialized views, and tables that come or go meanwhile, do not count.

Telling `pg_upgrade` from a dump by the ledger's OID lost: a dump that is restored into a fresh cluster can get the OIDs that it had. Watching only the synced tables lost too: Levada would make its publication while the restore builds another table's index.

**Tests.** `TestRoutineWorkIsNotTakenForARestore` and `TestEachStepOfARestoreChangesWhatTablesHave`.

**Cost.** The watch takes two seconds instead of one if a table is locked. Work that is the same as a restore's still delays the epoch: a table that one transaction keeps locked, or an index or trigger that is made anew every second.
