# T34. A tab that could read neither its database nor `localStorage` rejected writes until a reload (narrowed)

No write was lost or repeated: each was rejected at once, with the advice to reload.

**How it showed.** A tab's storage failed, also for reading, while writes were queued. It had no `localStorage`, as in a worker. It went on rejecting writes as `storage` after the leading tab had sent the queue.

**Found by.** The developer who fixed [P60](P60-a-tab-without-localstorage-stays-blocked.md), of which this is the rest.

**Cause.** The tab must not write ahead of the queue, and learned that the queue was gone only from the database or from the note in `localStorage`.

**Fix.** Such a tab asks the other tabs to do P60's read of the database for it (`queuedByOtherTab` in packages/client/src/tabs.ts), and judges the answer as it would its own read. So there is no new rule about the order of writes.
With no answer it rejects the write, as it must: the queue may still be there. A tab of the last release ignores the question.

**Tests.** "a tab that can read neither its database nor localStorage writes again once the queue has been sent", and the next one, in packages/client/test/unread.test.ts.

**Cost.** Two more messages between tabs, and 0.2 KB of the bundle. If no tab answers, each such rejection takes half a second, in which that tab shows no new patch.
A `catchUp` does not ask, since it overtakes nothing. At first it did, and waited too, which a tester found (H402).

**What is left.** If the leader sends the queue and is closed before this tab asks, nobody can answer, and the tab rejects writes until a reload. packages/client/test/t34.known.ts shows that, and is expected to fail.

**Since then.** What was left is a stated limit: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/unread.test.ts.
