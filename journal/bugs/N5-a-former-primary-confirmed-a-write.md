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

**An old primary that was never stopped** also took clients back from the new one, since its remaining standby confirmed its commits. A hello now names the run of Postgres that brought the client's last patch.
If that run is not in this database's past, or the client's version is beyond its WAL, the client waits while a synchronous standby is away
(`TestAClientOfAnotherServerWaitsWhileAStandbyMayHaveBeenPromoted`, `TestAFormerPrimaryThatRunsOnWithAQuorumConfirmsNoEpoch`). Clients of this database's earlier epochs do not wait.

**Why the rest cannot be fixed.** Take a node that is cut off together with the old primary and b. Whether a is down or has been promoted, that node gets exactly the same messages.
The manual promises that sync goes on in the first case, which is what `ANY 1` is for. So it goes on in the second too. Only stopping the old primary tells the two apart.
