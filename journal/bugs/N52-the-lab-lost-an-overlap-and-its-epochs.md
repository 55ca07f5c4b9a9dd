# N52. The lab had lost an overlap of faults, and its new epochs

**Found by.** An independent reader of the project's records.

**How it showed.** Since [1200](../1200-a-copy-from-before-the-first-mark.md), each fault waited for full recovery from the last. And since copies are repaired, no fault began an epoch.

**Cause.** The wait was wider than its reason. Only a fault that loses the slot has a precondition: each node must have a commit of Postgres's present run, or a new copy is right.

**Fix** (lab/fault). Faults begin by the clock again. One that loses the slot waits only for that first commit, which is the very moment that found 1200's bug.
The fault `new-epoch` ends the epoch under load. It is not in `mixed`, so that old seeds draw the same faults.

**Tests.** `TestTallyboardThroughFaultsOfNodesAndPostgres` and `TestTallyboardThroughANewEpoch`.

**Cost.** One more run of 36 s in CI.
