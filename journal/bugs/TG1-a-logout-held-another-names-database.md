# TG1. A logout kept another name's client from its storage

**Found by.** An independent tester of the fixes to devices. The fix of TE5 had caused it.

**How it showed.** On SQLite, a client of another name that was made during a logout stayed in memory, and rejected its writes.

**Cause.** The logout had that database open to delete its rows, and SQLite's driver allows one client at a time.

**Fix.** The logout opens it as a `visit`, which keeps no client out. A new client also waits for one that such a logout is ending.
We did not have the visit take a turn: the logouts of two names could then wait for each other.

**Tests.** "a client of another name gets its storage while a logout deletes its rows" and the next, in packages/client/test/logout.test.ts.

**Cost.** A driver's `open` has a third, optional parameter. An app's wrapper that does not pass it on behaves as before.
