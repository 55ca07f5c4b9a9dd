# 1350. Nothing is freed under a turn

**The problem.** Code under the engine's lock released a set and then read it, while another worker freed it. A banned reader kept a post, or the engine panicked (VW1 and VW2).
One hold mended that place. No simulation could have found it, or can find the next: a simulation sweeps only between steps, so the late read always met sound memory.

**What was done.**

1. **Only a sweep frees a row or a set.** Views used to free rows directly, in `keepNoted` and `Swap`.
2. **A sweep frees nothing that an open turn can have seen** (internal/ivm/rows/turn.go). A turn is a call under the lock, a worker's batch of slices, or a round of matching.
   This is epoch-based reclamation. The function that catches the engine's panics opens the turn, so no caller can forget it.
3. **Under the tag `invariants`, reading a set after its last release panics,** whether or not it has been freed. So this kind of mistake no longer needs a race to show.
4. **Any build notices a second free,** and a hold or release of a freed row. A freed block starts with a random word. A panic in a sweep now restarts the engine, where it ended the process.

**The audit** read each release in the engine and the operators.

| memory | who keeps it | finding |
|---|---|---|
| a view's last result, during its step | the step | It held only the exports, and left the rest to the view's body, which the step itself changes. It also let go before it published. It now holds all to its end. |
| a group's sent sets | its slots, or `patcher.left` while a step reads | sound |
| feeds in hits | the tick, and then the step | sound |
| a frozen view's block | one owner, which forgets it as it frees it | sound |
| buckets of routes, and shards of rows | read and replaced under their own locks | sound |
| the copy's files and memtables | a snapshot, which each step retains | sound; a tick's rows are copies |

The third check found no further late read in the product, and one in the harness of the operators' scripts.

**Turned down.** A turn as long as a step would cover pauses too. But a step of a user in debt may pause for many seconds, and would keep all of the node's garbage meanwhile. For the same reason a slice that waits for the disk has no turn.
Such steps rest on their holds, and on the third check. A generation in each block's number would also catch a release after the block has been used again, but the number has no spare bit.

**Cost.** Two atomic additions for each hold of the lock, and rows are freed a batch or two later. Not measured.

**Tests.** `TestNothingThatATurnCanSeeIsFreedBeforeItsEnd`, `TestARowOutlivesItsReleaseWhileOthersSweep` and `TestASecondFreePanicsInAnyBuild`.
