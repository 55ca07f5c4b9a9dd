# FV1. A computed key is given again after a restore (partly fixed)

**Found by.** An independent tester of the fixes to restores. For keys that a default computes, the fix of FR2 has caused it.

**How it showed.** With `10000 + nextval('s')`, the last lost key was 10007 and the next was 10003. Keys from a trigger or a function were given again before that fix too. Queued deletes of those ids were still rejected.

**Cause.** Such a key does not show its sequence's value, and a node sampled the sequence only when it caught up.

**Why FR2's fix stays.** Without it, such a restore can make nearly all of the app's inserts fail.

**Fix** (internal/pg/sequences). A node [samples such a sequence](../1741-sampling-computed-keys.md) after it has seen a new row, about once a second at most.

**Tests.** `TestARestoreMovesOnTheSequenceOfAComputedKey` and `TestASequenceIsMovedToTheLastSampleOfAComputedKey`.

**Cost.** One short connection a second from each node, while such rows come.

**What is left.** Keys from after the last sample, which `TestAComputedKeyThatANodeHasSeenIsNotGivenAgain` shows and is expected to fail. A restore of only rows, which a node samples as the app's own work.
Keys from a trigger or a function whose sequence belongs to no column.
