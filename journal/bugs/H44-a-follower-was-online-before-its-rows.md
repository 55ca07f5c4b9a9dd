# H44. A tab that does not lead was online before it had its leader's rows

**How it showed.** Two server-rendered tabs loaded together on a device with a queued write. The one that did not lead went from the snapshot's rows to those of the last visit, and back 20 ms later.

**Found by.** A tester of the fix of [H17](H17-a-first-visit-emptied-prefetched-lists.md).

**Cause.** The tab showed `online` as soon as it heard that from the leader, and only then read the leader's commit. The binding leaves a snapshot for an online client that has pending writes.

**Fix.** It shows a change to `online` after the read that this news starts. The binding's own guard, for a client with no epoch, is gone.

**Test.** "a tab that does not lead says that it is online only once it shows the leader's rows", in packages/client/test/unread.test.ts.

**Cost.** In such a tab, `status.connection` turns `online` later by one read of storage.
