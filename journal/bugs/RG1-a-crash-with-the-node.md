# RG1. A crash of Postgres and its node had good writes rejected (partly fixed)

**Found by.** An independent tester of restores and crashes.

**How it showed.** Postgres and the only node were killed together. A queued mutator that stored a plain number was rejected as `missing_id` in 8 of 12 rounds, and so were some edits of the latest row. `f057d1b2` has it too.

**Cause.** Nothing that outlived the crash had the device's version, so its writes were judged as after a restore.

**Fix** (internal/follow). The node [keeps the last commit that it has shown](../1742-a-node-vouches-for-what-it-has-shown.md), and vouches for it once the new run has replayed it.

**Test.** "with the node" in `TestACrashThatLosesNothingPutsNoIDInDoubt`. The tester's script saved all writes in 10 rounds.

**What is left.** The file is not synced, so a power cut can take it back. That looks just like a machine that is restored from a slightly earlier snapshot. A node that needs a new copy cannot vouch either.
`TestAPowerCutThatLosesNothingPutsNoIDInDoubt` is expected to fail.
