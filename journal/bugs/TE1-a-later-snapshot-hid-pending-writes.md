# TE1. Offline, a later page's snapshot hid the pending writes

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A user went offline, deleted a row, and followed a link that Next.js had prefetched. The row was back, as `complete`, and no edit showed until the network returned.

**Cause.** [CN3's fix](CN3-a-failed-connection-brought-back-old-rows.md) lets pending writes replace a snapshot once the page has been online. The binding inferred that from the snapshot's own queries, so each new snapshot forgot it.

**Fix.** The client remembers that it has been online.

**Test.** The last of packages/client/test/snapshot.test.ts.

**Cost.** With a write pending, such a page shows the device's rows, as `partial`. Those can be older or fewer than the snapshot's, and none if the device has never had that query.
