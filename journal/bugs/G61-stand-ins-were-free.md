# G61. One user could fill the log and the catalog with stand-ins

**How it showed.** Each rejected insert that got [a stand-in](D6-a-trigger-made-the-insert-allowed.md) cost 10 KB of WAL and 5 KB of dead rows in the catalog. Only the limit on all writes bounded that, at 800 a second.

**Found by.** A tester of the fixes of W100 to W102, D3 and D6.

**Cause.** A user's quota of the log counted the rows of saved writes, and rejections, but not what a run had rolled back.

**Fix** (internal/write/quota.go). Each second run that may make a stand-in counts as 128 KiB. So a user has 512 at once, and then 8 a second on each node, which is 80 KB of WAL and 40 KB for autovacuum.

**Test.** `TestRunsWithAStandInArePaced`.

**Cost.** The node does not know whether a table has triggers, so a second run that only computes defaults counts the same. A user who is over the quota has all its writes wait. Many accounts can still add up.
