# FX3. A new table's sequence was not sampled

**Found by.** An independent tester of the attempt to fix FV1.

**How it showed.** A table with a computed key was added while a node ran. After a restore, its lost keys were given again, however old they were.

**Cause.** The node learned which sequences to sample only when it caught up.

**Outcome.** [The attempt](../1741-sampling-computed-keys.md) is undone, so this is a case of [FV1](FV1-a-computed-key-is-given-again.md), which is open and has the test.
