# CN3. One failed connection took a server-rendered page back to the last visit's rows

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** The page showed the server's rows, then a deleted row from the device, and then the server's rows again.

**Cause.** Once the client had an error, any stored rows or pending write replaced the snapshot, whatever their version.

**Fix.** The binding compares the versions first. Until the page has been online, stored rows of an earlier version or another epoch do not replace a snapshot.

**Tests.** "an earlier visit's rows do not replace a snapshot" in packages/client/test/snapshot.test.ts.

**Cost.** On such a page, a write shows in a prefetched query only once a node has answered.
