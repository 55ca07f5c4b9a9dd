# P60. A tab with no `localStorage` rejected writes also after the queue has been sent

No write was lost or repeated: each was rejected at once, with the advice to reload, and that worked.

**How it showed.** In [the black-box check](../0800-runs-of-the-black-box-check.md), at seed 270921, a tab's IndexedDB filled up while writes were queued. It then rejected all 50 of its writes in 40 s as `storage`,
while other tabs sent that queue and ten later writes. [The client's page](../../spec/client.md#when-storage-fails) says that this lasts until the queue has been sent. The check's browser had no `localStorage`, and nor has a worker.

**Found by.** The black-box check, seed 270921.

**Cause.** Since [C70](C40-a-page-without-storage-writes-ahead.md), such a tab learned that the queue was gone only from the note in `localStorage`. Without one, `Backlog.leave` assumed a queue for good.

**Fix.** A database that is only full can still be read. Before such a tab rejects a write, it reads which writes are queued there (`Backlog.refresh`). Its first look fixes the last write that it must wait for,
so other tabs that go on queuing do not hold it up. Either the database or the note can free the tab, since a failed leader may be able to clear only one of them.
A database whose count of writes has gone back was cleared. It is not believed, because the leader then sends its queue from memory.

**Test.** "a tab with no localStorage, whose storage is full, writes again once the queue has been sent" in packages/client/test/unread.test.ts.

**Cost.** One read of the queue for each batch of writes that such a tab would reject. With C80 and C71, the bundle has grown to 46.2 KB.

**What is left.** A tab that can read neither its database nor `localStorage` had no way to learn that the queue is gone. That was [T34](T34-a-tab-that-can-read-nothing.md), which has since been narrowed.

**The black-box check afterwards.** The scene `tabs` held at seeds 270921, 271021 and 271005, and at 270921 with `localStorage` taken away, where it had broken 104 times. At 270905 it reported `right-outcome` once:
the first write of a client with SQLite, whose disk was full from its first moments, was `unknown`, and was applied once after a reload. [The client's page](../../spec/client.md#when-storage-fails) says so of a failure before the first connection,
but the scene allows `unknown` only on a device with several tabs. We have not changed the scene, and have since [mended the client](H50-unknown-before-the-first-connection.md).
