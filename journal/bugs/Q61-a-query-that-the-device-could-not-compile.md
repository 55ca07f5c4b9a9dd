# Q61. A query that the device could not compile was complete, with no rows

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** Only in a test that plays the node. If a node accepts a query that the TypeScript client cannot compile, as an older client may, the app was shown `complete` and an empty list.
We know of no query that does this with a client and a node of one version.

**Cause.** The client takes a query that does not fit its replica for empty, and leaves it to the node to say why. It did so also after the node had accepted the query.

**Fix.** Such a query is now `refused` with `bad_query` and the client's own reason. It is compiled again after each patch.

**Test.** `packages/client/test/watches.test.ts`. **Cost.** None.
