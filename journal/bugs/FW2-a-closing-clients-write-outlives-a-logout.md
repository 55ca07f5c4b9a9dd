# FW2. A closing client's write outlives a logout

**Found by.** An independent tester of the last fixes.

**How it showed.** One client wrote and began to close, and another of that user logged out. The write was stored after the wipe, and saved at the next sign-in.

**Cause.** A closing client no longer hears of a logout, and the logout does not wait for it.

The same held for a closing client in another tab, and for a running one that waited for its turn: it heard of the logout, and then opened the database to store its write.

**Fix.** A client hears of a logout until it has closed its database, and from then on opens none. In a browser that is enough, since the wipe ends every connection that is open.
A wipe of SQLite ends none, so there the logout waits for the closing clients, with the patience that a new client has.

**What we did not build.** A logout that awaits each `close()`. A mutator that never returns would then keep the user's data on the device for good. Nor does a browser's logout wait at all, so no client that waits can miss the wipe.

**Tests.** packages/client/test/logout.test.ts, and logout-tabs.test.ts in Chromium and Firefox. We also ran 111 random logouts among three tabs with closing clients of two names, against a node.
No write from before a logout was saved, and every queued write of the other name or the next session was.

**Cost.** On SQLite, a logout can wait 45 s for each client whose close hangs. A write that a logout overtakes has `queued` give `false`. A client whose opening the wipe overtakes still leaves an empty database.
