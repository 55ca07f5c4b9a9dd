# H306. A row that a user may no longer read stays in the device's storage

**Found by.** A tester.

**How it shows.** After a device has synced a revocation, no query shows the row, but its text is still in a record of the TypeScript client's storage,
also after later starts. A logout removes it. The documents said that a device keeps a row only until it next syncs; they now say what happens.

**Cause.** Storage is a log of changes. A snapshot replaces it only once the log has grown by half of the rows' size, and by at least 256 KiB. On a quiet
account that can take months.

**Why it is not fixed.** No fix was built. A client cannot tell a revocation from any other row that leaves, as one does whenever a list moves on or a
query closes. So a snapshot after each such patch, or at the next start, would rewrite all rows in most ordinary use. It also needs room for a second copy
until it commits, so a nearly full disk would fail sooner. A timer that grows with the size of the rows is the likeliest fix.

**Test.** packages/client/test/h306.known.ts.

**Since then.** This is fixed: see [907](../0907-revoked-rows-and-formats.md). The test is now in packages/client/test/revoked.test.ts.
