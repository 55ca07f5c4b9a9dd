# DEV2. In memory, a write that was made as an upload ended went first

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A write set a state to "uploading", and its `upload` ended by setting it to "ready". Postgres kept "uploading".

**Cause.** A write that left the shelf was put behind all that had no number yet.

**Fix.** No write passes another: a write with a file keeps its place in the one queue.

**Tests.** "a write that the upload makes comes after the one that waits for it" in packages/client/test/attachments.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
