# H51. A queued child was rejected if its parent was sent while storage was full (narrowed)

**How it showed.** A client had connected before, and had queued a parent and a child that used its temporary id. Storage filled up. The client sent the parent from memory, and the app closed before the child was sent.
The next start reported the parent as `unknown`, and rejected the child as `missing_id`, though the parent was saved. `onFailedWrite` got the child's contents.

**Found by.** A tester of the fixes to the client's storage, as the control of [H25](bug-H25-a-child-lost-its-parent.md). It is older than those fixes.

**Cause.** The mark that says that the parent was sent could not be stored. The next start found an id in the ledger that it had no record of sending. After a restored backup that id could be another write's, so it did not trust the result.
If the device could delete but not store, as at a browser's quota, the parent was gone too, and with it all that tied the result to the child.

**Fix.** There are two parts.

- `levada.keep_result` puts a write's [origin](../docs/protocol.md#writes) into its result, for row operations and for any backend's mutators. The next start believes a result that has its own write's origin.
  It believes nothing more of the writes before that one: a third copy of the device may have used their ids.
- A client that cannot store the real ids leaves on the device those saved writes whose ids the rest of the queue uses. They go once their children are settled.

The Go client has no such fault: it sends nothing before its mark is stored.

**Tests.** "a child is saved after a restart" in packages/client/test/full.test.ts, and "a mutator's id reaches a queued write" and "a backup's queued insert does not take the result of another write" in temporary.test.ts.

**Cost.** The installed SQL changes. The result of a write that has waited on a device is about 35 bytes longer. Until the next start connects, it shows a parent that was left on the device as pending.

**What is left.** A client's row in the ledger holds 64 KiB of results, which is some 600 inserts. A client on a full disk that has more must let the ledger forget the earlier ones, or stop writing for as long as the disk is full.
If it closes after that and before the child is sent, the parent's id is nowhere, and the child is rejected as before. packages/client/test/h51.known.ts shows this.
