# FU1. A logout wiped the next client's write

**Found by.** An independent tester of the fixes to devices. The fix of FS5 had caused it.

**How it showed.** On SQLite, a client that was made during a logout stored a write, and the wipe then deleted it.

**Cause.** The wipe now comes after the other names' rows are dropped, and it ends no client.

**Fix.** Where tabs do not share the database, a new client waits for the whole logout.

**Test.** "a client that is made during a logout keeps its writes" in packages/client/test/turn.test.ts.

**Cost.** Such a client starts later.
