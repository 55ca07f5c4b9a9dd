# DEV1 and PUB2. An edit passed a write that waited for its photo, if the key was spelled otherwise

**Found by.** An independent tester of the TypeScript client. A tester of other products' reported troubles found it too.

**How it showed.** A row was written with a file, under a `Date` or a UUID in capitals. The user edited or deleted it by the key that a query showed. Both writes were reported saved, and the older one won.

**Cause.** The test of whether a write may pass compared keys as the app's text.

**Fix.** No write passes another: a write with a file keeps its place in the one queue. Comparing keys as the replica does would have ended only this case.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
