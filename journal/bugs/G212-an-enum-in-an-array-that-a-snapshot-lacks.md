# G212. An enum was relabelled in an array that the snapshot lacked

**How it showed.** Before Postgres 17, a migration begins under `REPEATABLE READ`. Another session adds a column whose type is an array or a domain of an enum, and the migration renames one of the enum's labels.
Clients kept the old label as `complete` for up to 5 s.

**Found by.** A tester of the fix of [G153](G153-a-migration-with-an-old-snapshot.md), which had missed it.

**The cause.** The old snapshot showed no table that used the enum, so the report named the enum alone. The decoder compared that with the column's own type.

**The fix.** `ALTER TYPE` is reported as touching any table, as `ALTER SCHEMA` is.

**The test.** `TestAnOldSnapshotMayRelabelAnEnumOfAnArrayThatItCannotSee`.

**What it cost.** Before Postgres 17 and above `READ COMMITTED`, an `ALTER TYPE` has every table backfilled that was noted since its snapshot, and all of them if its trigger meets a serialization failure.
