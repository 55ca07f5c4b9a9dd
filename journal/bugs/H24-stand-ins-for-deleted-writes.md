# H24. A start sent a stand-in for each write that had been saved from memory

**How it showed.** SQLite filled up before the first connection, and 150 queued writes were saved from memory. At the next start a new write waited for 38 s.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** [The fix for H50](H50-unknown-before-the-first-connection.md) deletes such writes, but the stored state still counts them as pending. Under its new id the client sent a stand-in for each, as for a damaged write, and a node rejects only a few a second.

**Fix.** A session that has no id starts its numbering at the first write that is still on the device (`Outbox.skipDeleted`). Storing that with the deletion would not do, since the disk is full then.

**Test.** "a start with room sends nothing in place of the writes that were saved from memory", and the same with no room, in packages/client/test/full.test.ts.

**Cost.** None.
