# O146. Clients were not told of a restore of one partition

**How it showed.** `pg_restore --clean` of one partition of a table that clients had written lost 58 saved writes. A new epoch started, but no client was told.

**Found by.** A tester of the fix of [O35](O35-a-restore-in-place-that-lacks-a-table.md).

**Cause.** `levada.end_restore` compared only the OID of the table's root.

**Fix.** A table also counts as replaced if another relation now has the name of one of its partitions. To count any partition that has gone while another has come lost, since that is also how partitions are rotated.

**Test.** `TestClientIDsExpireOnlyIfADumpHasMadeATableAgain`. The restore was also run with the real `pg_restore`.

**Cost.** Every client is told, also if clients wrote only other partitions. Without the event trigger such a restore is not noticed, which is a case of [O11](O11-a-restore-in-place-taken-for-a-migration.md).
