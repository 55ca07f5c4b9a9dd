# TG4. Logouts of several names at once left empty databases

**Found by.** An independent tester of the fixes to devices. The fix of TE5 had caused it.

**How it showed.** After them, IndexedDB had empty databases whose names hold the user's id.

**Cause.** One logout listed a database, another deleted it, and the first then opened it, which made it anew.

**Fix.** A logout opens another name's database as a `visit`, which gives up if there is none.

**Test.** "does not make another name's database anew" in packages/client/test/logout-tabs.test.ts.

**Cost.** None.
