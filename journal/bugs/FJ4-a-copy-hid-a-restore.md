# FJ4. A node's copy hid a restore from another node

**Found by.** An independent tester of the fixes to failovers.

**How it showed.** Postgres's machine was restored with its memory, and one node took a copy. Another node was then repaired, and served a value that Postgres had lost.

**Cause.** A repair of N10's fix counted a copy's snapshot as a delivery of every version before it.

**Fix.** The epoch records only the snapshot's own position.

**Test.** `TestACopyWithACommitThatNoTailerRemembersIsNotRepaired`, in which another node now takes a copy.

**Cost.** One small update for each copy.
