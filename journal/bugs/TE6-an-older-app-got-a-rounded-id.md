# TE6. An older app was given a rounded id after its column was widened

**Found by.** An independent tester of the clients and connectors, beside the same mistake on the backend.

**How it showed.** A `serial` became a `bigint`, with ids above 2^53. An older app's `outcome.id` was rounded, and so could name another row.

**Cause.** The client made a number of the id, unchecked. So did `realId`.

**Fix.** The write is saved by then, so the app gets a `bigint` where a number would be rounded.

**Test.** packages/client/test/widened-id.test.ts.

**Cost.** Such an app gets a `bigint` where its types say `number`.
