# FI1 to FI3. A session was taken for a restore, or missed

**Found by.** An independent tester of the fixes to nodes.

**How it showed.** All writes stopped during the restore of an unsynced table with a foreign key (FI1), and after a migration with a dump's settings, until its connection closed (FI3). Under `pg_restore -j`, valid writes were still rejected (FI2).

**Cause.** TP10's fix told a restore by its session's settings and the order of its commands.

**Fix.** That is deleted. A rejection waits while any connection of `pg_restore` is there, and no other write waits.

**Tests.** `TestAMigrationThatLooksLikeADumpHoldsUpNoWrite`, and `TestWritesWaitFromTheFirstStepOfARestore`, whose cases with event triggers now need the name.

**Cost.** TP10's remainder is open with the event triggers too.
