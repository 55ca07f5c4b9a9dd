# DEV12. On a full device, a waiting write later overwrote a saved correction

**Found by.** An independent tester of the TypeScript client.

**How it showed.** Synced rows used up the quota while a write waited for its photo. The tab went on in memory, and saved a correction. The next load sent the older write over it.

**Cause.** What keeps a tab in memory behind the device looked only at the queue, and not at the shelf.

**Fix.** There is no shelf. The write is in the queue, which a full device sends before any new write.

**Tests.** "a tab whose device is full sends nothing ahead of a write that waits there for its file" in packages/client/test/attachments-faults.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
