# OP12. A running cluster lost the backend's grants in a restore

**Found by.** An independent tester of restores.

**How it showed.** After a dump without the schema `levada` was restored into an empty database, the backend could not call `levada.claim`, so all mutators waited.

**Cause.** Only a process that had held the slot remembered the roles, and another took the slot.

**Fix.** A process that finds the slot taken notes the roles too, every few seconds.

**Tests.** `TestANodeThatNeverHadTheSlotKeepsTheBackendsGrantsToo`.

**What failed.** That first fix left out the second tailer, which does not ask for the slot while it reads along. The tester's script then still failed in 4 of 6 runs on a busy machine. The second tailer now looks too: `TestASecondTailerNotesGrantsThatComeWhileItReads`.

**Cost.** One short connection every few seconds, for each process that waits for the slot.
