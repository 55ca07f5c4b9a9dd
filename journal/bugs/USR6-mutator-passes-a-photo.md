# USR6. An invoice that the device showed as 1,000 was saved as 100

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** A mutator summed two expenses, of which one waited for its receipt's upload. It passed that one, and all three writes were saved.

**Cause.** A mutator was judged by its arguments and by what its guess wrote. A device cannot see what a backend reads.

**Fix.** No write passes another: a write with a file keeps its place in the one queue.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts. Its mutator `total` sums on the backend alone.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
