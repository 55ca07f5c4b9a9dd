# FM3. A value that rows shared counted as gone

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** The key was `(no, rev)`, with a computed `no`. One revision was deleted. After a restore, a queued edit of another was rejected.

**Cause.** A regression. The tailer marked the value as gone at any delete.

**Fix.** The stream keeps only keys of one column. A part of a key is read in the background, as an unsynced table's is.

**Tests.** `TestAQueuedWriteReachesARowThatSharedAComputedValueWithADeletedOne`.

**Cost.** Such a table is scanned again when it has changed, for at most 1% of the time.
