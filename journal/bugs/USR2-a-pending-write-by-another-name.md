# USR2. After a rename, a complete answer lacked a pending write

**Found by.** An independent tester who built an app from the manual.

**How it showed.** An older build queued `hours`, and the newer build showed the row without that edit.

**Cause.** A stored write was laid on the replica only by the names that the running build knows.

**Fix.** `onReplica` in query/names.ts translates it by every name of its table and its columns.

**Tests.** packages/client/test/renames.test.ts.
