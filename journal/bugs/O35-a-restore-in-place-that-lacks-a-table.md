# O35. Clients are not told of a restore in place that leaves one synced table alone

**How it showed.** A synced table was added after a dump without the schema `levada` was taken. `pg_restore --clean` of that dump replaced all the others. Clients lost saved writes, and saw only `new_epoch`.

**Found by.** A tester of the fix of [O11](O11-a-restore-in-place-taken-for-a-migration.md).

**Cause.** Client ids expired only if none of the synced tables was left, and the new table was.

**Fix.** No count of tables tells this from a nightly refresh of some. What matters is whether a replaced table held a client's write, and the stream shows that: a write changes the ledger and then its tables, also if it is a mutator's.
The slot's holder adds each such table to `levada.written` before it delivers the commit. The ids expire if the restore has replaced one of those, or every synced table, and the list then starts afresh.

To pass over the tables that are younger than the replaced ones lost. It misses a dump of one schema among several, and a second restore of the same dump.

**Test.** `TestPgRestoreInPlaceIsNotTakenForAMigration`. It used to assert that a client is *not* told when the one table that it wrote is restored. That case now expects the error, and the refresh that must expire nothing is of a table that only the app wrote.

**Cost.** One insert for each written table whenever a tailer takes the slot. Every client is told, also one that lost nothing. A table that was last written before the upgrade to this release, or that is not synced, is not in the list.
