# H51. A queued child is rejected if its parent was sent while storage was full (open)

**How it shows.** A client has connected before, and has queued a parent and a child that uses its temporary id. Storage fills up. The client sends the parent from memory, and the app closes before the child is sent.
The next start reports the parent as `unknown`, and rejects the child as `missing_id`, though the parent was saved. `onFailedWrite` gets the child's contents.

**Found by.** A tester of the fixes to the client's storage, as the control of [H25](bug-H25-a-child-lost-its-parent.md). It is older than those fixes.

**Cause.** The mark that says that the parent was sent could not be stored. The next start finds an id in the ledger that it has no record of sending. After a restored backup that id could be another write's, so it does not trust the result.

**Why it is open.** No fix was built. To leave such a queue to the next start, as for H25, would stop a client with a full disk from writing, which works today.
A cure needs Postgres to keep a write's result with its [origin](../docs/protocol.md#writes), so that any later start can ask for it. That changes the installed SQL and the protocol.

**Test.** packages/client/test/h51.known.ts, which is expected to fail.
