# RWC7. A node that was away through two restores stops all writes

This bug is open.

**Found by.** An independent tester of restores.

**How it showed.** One dump was restored three times, and a node was away for the last two. Postgres restarted. When the node came back, everybody's writes waited for `levada resume`.

**Cause.** Each restore takes back the list of resumed epochs, and the running nodes tell only of their last. So the absent node's epoch is unknown, and after a restart it looks like a new loss ([3300](../3300-writes-wait-after-lost-commits.md)).

**What would fix it.** The nodes could keep a copy of that list, as they do of the skips.

**Tests.** `TestANodeThatWasAwayThroughTwoRestoresStopsNoWrite`, which is expected to fail.
