# N10. A machine that was restored with its memory, and lost the slot, kept its epoch

Ended by [2000](../2000-a-fence-before-each-delivery.md).

**Found by.** A reader of the project's own records, who then reproduced it.

**How it showed.** The node repaired its copy, and kept a value that Postgres had lost. The restore was emulated by a start time that does not change.

**Cause.** An unchanged start time was taken as proof that Postgres had every delivered commit. Marks could not show more, since they come once a second.

**Fix** (`commonPast`). The unlogged sequence `levada.delivered` moves before every delivery. It goes back with the machine. A tailer that has seen a later version starts a new epoch.

**Tests.** `TestAResumedSnapshotThatHasLostTheSlotStartsAnEpoch`.

**Cost.** One more function call in a query that each delivery already made. It was not measured. A slot that is lost across the upgrade to this release can cost an epoch.

**What failed.** The first version stopped all sync after a failover, since an unlogged sequence can be unusable on a promoted standby. The second used `levada.vouched`, which has the start of the last commit and not its end, and so saw forks where there were none.

**If no tailer knows the later version,** as when the log is lost too, the node's copy must show it. Each new slot records the versions that lie between the last delivery and its start.
A copy at one of those ends the epoch (`TestACopyWithACommitThatNoTailerRemembersIsNotRepaired`). A copy beyond them is replaced.

That first took the position of a copy's own snapshot for such a version, which three tests showed. The epoch now records those positions ([FJ4](FJ4-a-copy-hid-a-restore.md)).

**What is left.** By reasoning, a node is still repaired if it stays away until the restored Postgres has delivered past its version, and has then lost another slot.

Two fixes were weighed, and neither was built. Marks could have times, to compare with the copy's last commit, but the machine's clock can go back with it.
A node could be refused a repair after any tailer's start that it has not followed. That is exact, but a tailer often starts again just before its slot is lost, so ordinary repairs would become whole copies.
