# O307, O308. A new epoch held some tables while it waited for another

**How it showed.** An epoch began while the app ran `CREATE INDEX CONCURRENTLY` on a synced table. The app's reads and writes of another table hung until the build was almost done, and Postgres then aborted the build for a deadlock (O307). An ordinary migration of two synced tables was aborted likewise (O308).

**Found by.** A tester of the operator's tools.

**Cause.** `CREATE PUBLICATION` locks its tables one by one, and waited without a limit. Its transaction kept its snapshot meanwhile, and the exclusive locks with which it had given a table a replica identity or a trigger.

**Fix.** That transaction first locks every table with `NOWAIT`. If one is busy it rolls back, logs the table's name, waits for that table alone, and begins again. Each wait lasts one and a half times `deadlock_timeout`: long enough for an autovacuum to give way, and too short for an index build to find a deadlock with it. The test is `TestAMintHoldsNoTableWhileItWaitsForAnother`.

**Cost.** The new epoch still begins only once the index build or the `VACUUM` has ended, since Postgres cannot publish the table sooner. As first made, this fix needed a moment at which no synced table was locked so, which might never come. [O430](O430-a-new-epoch-might-never-begin.md) changed how it waits. Setting a replica identity or a trigger still waits up to 1.5 s for the table's users, with the other tables locked against migrations.
