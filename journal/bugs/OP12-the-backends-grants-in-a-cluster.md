# OP12. A running cluster lost the backend's grants in a restore

**Found by.** An independent tester of restores.

**How it showed.** After a dump without the schema `levada` was restored into an empty database, the backend could not call `levada.claim`, so all mutators waited.

**Cause.** Only a process that had held the slot remembered the roles, and another took the slot.

**Fix.** A process that finds the slot taken notes the roles too, every few seconds.

**Tests.** `TestANodeThatNeverHadTheSlotKeepsTheBackendsGrantsToo`.

**Cost.** One short connection every few seconds, for each process that waits for the slot.
