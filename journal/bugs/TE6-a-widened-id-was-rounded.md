# TE6. A new row's id was rounded after its column was widened

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A `serial` became a `bigint`, with ids above 2^53. A backend that was not yet released saved comments under another issue. An older app's `outcome.id` was rounded too.

**Cause.** Both made a number of the id, unchecked.

**Fix.** `tx.insert` reads its id as `tx.read` reads any value, so the mutator waits for the release. On a device the write is saved by then, so the app gets a `bigint` where a number would be rounded.

**Tests.** widened-id.test.ts, in packages/server/test and packages/client/test.

**Cost.** Such an app gets a `bigint` where its types say `number`.
