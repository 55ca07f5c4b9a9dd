# P60. A tab with no `localStorage` rejects writes also after the queue has been sent

**Open.** No write is lost or repeated: each is rejected at once, with the advice to reload, and that works.

**How it showed.** In [the black-box check](800-runs-of-the-black-box-check.md), at seed 270921, a tab's IndexedDB filled up while writes were queued. It then rejected all 50 of its writes in 40 s as `storage`,
while other tabs sent that queue and ten later writes. [The client's page](../docs/client.md#when-storage-fails) says that this lasts until the queue has been sent. The check's browser had no `localStorage`, and nor has a worker.

**Cause.** Since [C70](bug-C40-a-page-without-storage-writes-ahead.md), such a tab learns that the queue is gone only from the note in `localStorage`. Without one, `Backlog.leave` assumes a queue for good.

**Test.** packages/client/test/p60.known.ts.

**A fix to try.** A database that is only full can still be read. The tab could read from it whether the last write that it left there has been settled. We have not tried that.
