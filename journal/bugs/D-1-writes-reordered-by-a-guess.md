# D-1. Attachments reordered writes by a guess

**Found by.** An independent review of the design.

**How it showed.** A removed photo came back, if a mutator had set it only on the backend. A conditional write with a photo was rejected because of its own device's later write. A delete was reported saved, and its row stayed.

**Cause.** Later writes passed a waiting one unless names and values suggested a dependence. A delete that undid a waiting insert was settled on the device.

**Fix.** No write passes another: a write with a file keeps its place in the one queue. Only the ledger says `saved`.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
