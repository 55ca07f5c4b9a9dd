# NAT22. A second watch of a complete query was partial offline

**Found by.** An independent tester of the native clients.

**How it showed.** With a list open and complete, a second watch of it stayed partial while the device was offline, and `get` waited.

**Cause.** Each opening waited for a node's answer of its own.

**Fix.** A new opening is complete while the same query is, until a node has answered it.

**Tests.** `twins_test.go`.

**Cost.** None.
