# H25. A queued child was rejected, though its parent was saved

**How it showed.** SQLite filled up before the first connection, and the app closed while a queued insert was on its way. The next start rejected the writes that used its temporary id as `missing_id`.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** [The fix for H50](H50-unknown-before-the-first-connection.md) sent the parent under a client id that was never stored. The next start could learn that it had been settled, but not the id of its row.

**Fix.** That fix is undone for a queue in which one write uses another's temporary id. Such a queue is left to the next start, which saves all of it.

**Test.** "a write that needs another's id survives a disk that is full before the first connection" in packages/client/test/full.test.ts.

**Cost.** H50 is open again for such a queue. It loses no write, so it is the lesser bug. A client that has a stored id has always had a like bug, [H51](H51-a-parent-sent-on-a-full-disk.md).
