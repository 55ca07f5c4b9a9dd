# RF1. A spill that filled Postgres's disk stopped all sync

**Found by.** An independent tester of the core. [The fix of RE1](RE1-a-full-disk-cost-the-slot.md) had caused it.

**How it showed.** With 92 MB free, the app deleted 1.2 million unsynced rows. Each stream filled the disk with that transaction's spill and failed, and the slot was never given up.

**Cause.** The tailer keeps a slot if Postgres has no room for another. We had assumed that a failed stream deletes its spill. It leaves it until the slot is next decoded, so the disk still looked full.

**Fix** (internal/pg/upstream/stuck.go). Before it tests for room, the tailer peeks at one record of each of its idle slots, which deletes their spills.

**Test.** `TestASlotIsGivenUpIfItsOwnSpillFillsTheDisk`. In the tester's case, clients were current after 5 s with one node, on Postgres 15 and 18. With three nodes on 17 that took 9 s.

**Cost.** One more query for each three failed streams. Until the slot is given up, each attempt still fills the disk, and 2 or 3 of the app's inserts failed meanwhile.

**Turned down.** Blaming the commit whenever the error comes from a spill. A large insert is the likeliest way to fill a disk, and RE1 would then be back.
