# H51. A queued child was rejected if its parent was sent while storage was full (narrowed)

**How it showed.** A client had connected before, and had queued a parent and a child that used its temporary id. Storage filled up. The client sent the parent from memory, and the app closed before the child was sent.
The next start reported the parent as `unknown`, and rejected the child as `missing_id`, though the parent was saved. `onFailedWrite` got the child's contents.

**Found by.** A tester of the fixes to the client's storage, as the control of [H25](H25-a-child-lost-its-parent.md). It is older than those fixes.

**Cause.** The mark that says that the parent was sent could not be stored. The next start found an id in the ledger that it had no record of sending. After a restored backup that id could be another write's, so it did not trust the result.
If the device could delete but not store, as at a browser's quota, the parent was gone too, and with it all that tied the result to the child.

**Fix.** There are two parts.

- `levada.keep_result` puts a write's [origin](../../protocol/README.md#writes) into its result, for row operations and for any backend's mutators. The next start believes a result that has its own write's origin.
  It believes nothing more of the writes before that one: a third copy of the device may have used their ids.
- A client that cannot store the real ids leaves on the device those saved writes whose ids the rest of the queue uses. They go once their children are settled.

The Go client has no such fault: it sends nothing before its mark is stored.

**Tests.** "a child is saved after a restart" in packages/client/test/full.test.ts, and "a mutator's id reaches a queued write" and "a backup's queued insert does not take the result of another write" in temporary.test.ts.

**Cost.** The installed SQL changes. The result of a write that has waited on a device is about 35 bytes longer. Until the next start connects, it shows a parent that was left on the device as pending.

**What is left.** A client's row in the ledger holds 64 KiB of results, which is some 600 inserts. A client on a full disk that has more must let the ledger forget the earlier ones, or stop writing for as long as the disk is full.
If it closes after that and before the child is sent, the parent's id is nowhere, and the child is rejected as before. packages/client/test/h51.known.ts shows this.

**A further attempt, which failed.** We had a client whose ledger row was full move to a new client id, so that the ledger forgot nothing. When the next start repeated a write, `levada.advance_from` looked for a result with its origin in the user's other rows.
The tests of this bug and of [H50](H50-unknown-before-the-first-connection.md) then passed. We took it out for two reasons.

- It applied writes twice. A node can say that the row is full before the patches that settle the last writes have come, and a write that was sent at once has no origin. With those patches held back, six imports of 1,000 rows made 9,000 rows; without the change they made 6,000.
  The client would have to know that it has seen the whole of the old row, which the protocol does not say.
- The search reads all of a user's results. For 1,024 rows of 400 results it took 160 ms, and a user can cause it at will by repeating a write.

**Since then.** This is fixed: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/full.test.ts.
