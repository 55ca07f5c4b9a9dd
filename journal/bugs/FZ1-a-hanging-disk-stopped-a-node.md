# FZ1. A hanging disk stopped a node's updates (partly open)

Ended by [2000](../2000-a-fence-before-each-delivery.md).

**Found by.** An independent tester of the fixes. The file of [the last commit shown](../1742-a-node-vouches-for-what-it-has-shown.md) had caused it.

**How it showed.** The file system of a node's data folder was frozen for 12 s, while the app updated one row. A client of that node was 12 s behind. Before that file, it was under 170 ms behind.

**Cause.** Each tick wrote the file itself. A write waits for a frozen file system even without a sync.

**Fix** (internal/follow/shown.go). Another goroutine writes. A tick waits for that for up to 100 ms, and later ticks do not wait until the write has ended. The file then gets the latest commit.

**Rejected.** Never to wait: a node that is killed would then often have shown more than its file has. To undo the file: a crash would again have good writes rejected, which is worse than a delay.

**Test.** `TestAHangingDiskDelaysOneShownCommitAndThenGetsTheLatest`.

**Cost.** A goroutine and a timer for each tick, which were not measured. If a node is killed while its disk hangs, its file is stale, as after a power cut ([RG1](RG1-a-crash-with-the-node.md)).

**What is open.** A tick with a new serial id waits for the file of ids, as it always has. That wait is what keeps a restore from giving a shown id again, so it was left.
`TestANewIDDoesNotWaitForAHangingDisk` is expected to fail.
