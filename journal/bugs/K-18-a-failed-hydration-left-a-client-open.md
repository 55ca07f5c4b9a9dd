# K-18. A hydration that React gave up left a client open

**Found by.** The developer of the providers, who had left it. See [2111](../2111-a-provider-owns-one-client.md).

**How it showed.** A component used the client while it hydrated, and the page did not match. That client stayed connected as its user after a logout. The other half of this record, that Vue's plugin went on showing the first client's rows, had already been mended.

**Cause.** React tells nobody that it has given an attempt up, so nothing owned that client.

**Fix.** A client that a hydration has made, and no commit has claimed, is closed together with the next client of its user. If the hydration was only suspended, its next use makes it anew.

**Tests.** packages/react/test/provider.test.ts.

**Cost.** Until then, that user has two clients open.
