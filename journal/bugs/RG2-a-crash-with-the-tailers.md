# RG2. A crash of Postgres and the tailers had good writes rejected

**Found by.** An independent tester of restores and crashes.

**How it showed.** Every node and log server lived. A queued mutator was still rejected as `missing_id` in 9 of 12 rounds, and an edit of the latest row in 5. `f057d1b2` has it too.

**Cause.** A node raised the ended run's cut only when it began to follow, and not when the run changed under it.

**Fix** (internal/follow). It [vouches for its last version](../1742-a-node-vouches-for-what-it-has-shown.md) whenever the run changes, before it takes writes.

**Test.** "with the tailer" in `TestACrashThatLosesNothingPutsNoIDInDoubt`. The tester's script saved all writes in 10 rounds.
