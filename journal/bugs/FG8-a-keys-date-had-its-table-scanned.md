# FG8. A key's date had its whole table scanned for each write

**Found by.** An independent tester of restores.

**How it showed.** After `levada resume`, a queued write referred to `ORD-20270109-5` among 10 million rows. It timed out again and again.

**Cause.** The date was above the sequence, so `levada.names_lost_row` looked for that number in every row.

**Fix.** A date is no id ([FG4](FG4-a-keys-year-was-taken-for-a-lost-id.md)). Where a number may still be one, `levada.spells_lost_row` seeks the whole key through its index.

**Tests.** `TestJudgingIDsScansNoUnsyncedTable`.

**Cost.** A mutator's number has no such key. If it lies between the backup's highest id and the sequence, the column is still scanned, now for a substring before any pattern.

**Since.** Text keys are no longer parsed: see [1500](../1500-a-backup-lists-its-computed-keys.md).
