# FM10. Each queued mutator scanned an unrelated table

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** A table of a million rows had `UNIQUE (org, no)` with a computed `no`. After a restore, 30 mutators on another table scanned it 60 times.

**Cause.** A regression. A mutator's texts were sought in every computed column, whether or not an index could find them.

**Fix.** For such a column, only texts that are on record are sought, unless the mutator has used that table.

**Tests.** `TestAQueuedMutatorSearchesNoKeysOfATableThatItLeavesAlone`.

**Cost.** A queued mutator that uses that table scans it once. If it names a new row that is not on record yet, it is tried again until that is.
