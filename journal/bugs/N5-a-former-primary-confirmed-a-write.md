# N5. A former primary confirmed a write

**Found by.** A reader of the project's own records, who then reproduced it.

**How it showed.** After a failover under `ANY 1 (a, b)`, the old primary came back with b still following it. A node that started without reaching the new primary saved a write there, and showed a query without two saved rows.

**Cause.** A process asked the URL's hosts once, for a second, and took silence for consent. Nothing outlived the process, and a URL with one host was not checked at all.

**Fix** (internal/pg/pghosts, internal/pg/upstream/former.go). See [1330](../1330-never-going-back-to-a-former-primary.md). A node keeps the latest timeline in its folder, the hosts are asked again and again, and a tailer waits if a restarted primary misses a synchronous standby.

A node with an empty folder could also read its first copy from the former primary, and then wait for the new one's log to pass that snapshot. It now takes no commit of another run of Postgres on top of a snapshot, and starts again.

**Tests.** `TestANewNodeWaitsUntilItHearsWhetherAStandbyWasPromoted` and `TestANodeGoesBackToAFormerPrimaryOnlyAfterResume`.

**Cost.** Under a quorum, a restart of the primary stops sync until all its synchronous standbys are back or forgotten. Going back to an earlier timeline needs `levada resume`.

**What failed.** An independent tester of the fix found that a plain restart stopped sync, if a synchronous standby had once left a dead connection or been given a slot.
Such a standby now counts as back when its name is connected, unless its own slot is still there and idle (`TestASynchronousStandbyThatIsConnectedIsNotMissingWhateverItWasBefore`).
