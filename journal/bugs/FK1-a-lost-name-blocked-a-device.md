# FK1, FK2. A write waited for a release that had already happened

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** The backend was released, and then a migration dropped an unsynced column. An older app passed that field to a mutator, and all of the device's writes stayed pending (FK1).
The same wait missed tables with a namesake, recreated views, and renamed functions, types and sequences (FK2).

**Cause.** The second fix of [WR4](WR4-orm-met-a-migration.md) took any name that any table had lost for a sign of a coming release.

**Fix.** That guess is deleted. FK2's cases are part of WR4.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** WR4 is open again for every name that is not synced.
