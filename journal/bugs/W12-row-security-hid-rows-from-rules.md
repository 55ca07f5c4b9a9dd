# W12. Row-level security hid rows from write rules

**Found by.** The review of b9051ec.

**How it showed.** A migration forced row-level security on two tables while a node ran. A banned user's post was then saved, and a delete was reported saved with its row still there.

**Cause.** The node looked for row security only at its start. A rule's subquery saw only what the policies showed.

**Fix.** Before the operations on a table, `levada.enter` asks whether row security is active for that table or any that its rules read. If so the write waits, and the node logs the remedy.
Setting `row_security = off` would have been shorter, but would also break the app's triggers that write to unsynced tables under a policy.

**Test.** `TestAWriteWaitsWhileRowSecurityWouldHideRowsFromIt`.

**Cost.** Those writes wait until the role has `BYPASSRLS`. For the statement's own cost, see [W21](W21-a-write-went-by-the-old-type.md).
