# CK3. A dump without an unsynced table drops the writes that waited

**Found by.** The black-box check, in its scene `dumps` (seeds 1470127 and 1470128), whose dumps leave out the check's own history.

**How it showed.** In each run, over 100 writes that were made after the tables were gone ended as `unknown`, and were never applied. At `ba107268` such writes were saved.

**Cause.** The fix of [OP3](OP3-a-table-that-outlived-the-ledger.md). A mutator may have written any table that the restore leaves, so every client id expires, and nothing that was sent is sent again.

**Fix.** None: this is open, and nothing was built. To count only synced tables would apply a mutator twice to an unsynced one. To send row operations again would repeat what their triggers did there.
A write that was first sent after the seal broke cannot have been applied, but neither a client nor the restored database knows which those are. That needs a change of the protocol.

**Tests.** e2e/known_ck3_test.go. The scene now makes the history's tables anew after each restore, so that it still judges the restore of a whole dump by its former verdicts.
