# RVF1. A guessed `version + 1` matched another user's version

**Found by.** An independent tester of the repairs to conditions.

**How it showed.** A trigger raises `version`. Offline at 1, Ann gave 2 without a condition, and then edited on condition of that 2. Bob had saved once, and his report was replaced.

**Cause.** The fix of RVC1 noted what such a write had found, and compared that with what the device showed after it, which is the guess. So exactly one edit of another user passed.

**Fix.** Such a step is marked. From there back, only a write that vouches for the value lets a condition pass. A value that the client says it only repeats counts as not given.

**Tests.** Two more cases in `spec/conditions.txt`.

**Cost.** `f8299e67`'s client does not say what it repeats. So after its unconditional save of a whole row, a condition on a trigger's column is `changed` while that save is pending.
