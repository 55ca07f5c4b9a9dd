# DEV3. A write that referred to a waiting row was rejected

**Found by.** An independent tester of the TypeScript client.

**How it showed.** An inspection named the unique tag of an asset that waited for its photo. It passed the asset, and was rejected as `constraint`.

**Cause.** The test of dependence knew only relations to a whole primary key.

**Fix.** No write passes another: a write with a file keeps its place in the one queue.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
