# RS4. A key that a trigger makes was given again

**Found by.** The project's own review of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** A trigger numbered bills `INV-1` and so on from a counter table. After a restore, a queued edit of a lost bill overwrote the new one with its key.

**Cause.** The catalog does not say which columns a trigger sets. Only an integer key beside an unused sequence is presumed. By the code, a trigger that changes a `serial` escapes too, and so does a function that fills part of a key.

**What failed.** Presuming every trigger refused ordinary writes ([FM2](FM2-a-timestamp-trigger-made-keys-doubted.md)). Presuming those whose source sets the key passed FM2's reproduction and this case. But it still doubted random keys, since a trigger cannot be tried as a default can. So it was taken out, and the bug is open.

**Tests.** `TestAQueuedWriteReachesNoNewRowByATextKeyThatATriggerMakes`, which is expected to fail.
