# ST1. Plain updates filled a disk of twice the copy

**Found by.** An independent tester of a node's storage.

**How it showed.** A copy of 187 MiB in one table had the disk that the manual asks for. After 1.5 updates for each row the disk was full, and the node stopped again and again.

**Cause.** Dead rows go only when their run is merged, which needs room for the result. With the whole copy in one run, that is more than twice the copy, so the merge was never made.

**Fix** (internal/store/merge.go).

- No load or merge puts more than a third of the copy in a run, beyond 64 MiB. Dead rows then add at most half, and a merge a third.
- A run is also merged once a third of its *bytes* are dead. Only rows were counted, so a few long dead rows could stay for good. The manifest keeps that count.
- A merge leaves flushes a quarter of its size, and at least its size or 32 MiB, where it left all its size up to 256 MiB.
- Once the disk is short, ticks wait while merges free what they can (internal/store/room.go). A failed merge is tried again after a second at first.

**Tests.** `TestUpdatesKeepACopyWithinTwiceItsSize`, `TestAFewLongRowsGiveTheirSpaceBackAcrossRestarts` and `TestOnAShortDiskATickWaitsForTheMergesThatFit`.

**Cost.** A table that is most of its copy has three to six large runs in place of one, and a scan seeks in each. Merges from 16 MiB on may be followed by a flush. Neither was measured.
A flush takes room however small the copy is, so the manual now also gives a least size.

**Turned down.** Choosing the size of runs by the free room costs a roomy node nothing. But a copy can come from a roomier peer, or its disk can fill later, and a run that is too large can then never be merged.

**What failed.** Without the waiting ticks the tester's case passed, but the same updates with no pause stopped the node 5 times. With a look at the disk only after each flush, 1.6 million such updates stopped it twice.
With a look for every 4 MiB of changes, which counts the memtables too, they did not stop it.

**What it left.** A merge's inputs keep their room until the next tick, since the engine holds the last snapshot. So a short disk is used up before it is freed, and the log may say for a moment that the copy cannot be merged.
