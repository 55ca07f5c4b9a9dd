# FG7. A scan of an unsynced table kept a node from copying

**Found by.** An independent tester of restores.

**How it showed.** A synced table referred to an unsynced one with 40 million text keys. After a restart of Postgres, a new node never became ready.

**Cause.** `levada.note_kept` parsed every key to find the highest id, which took longer than the minute that a node allows it. Each try began anew.

**Fix.** An unsynced table is read only through an index, and only above its record. A column of text is parsed only by `levada resume`, and only if it is synced. Elsewhere the record stands, or without one the sequence.

**Tests.** `TestJudgingIDsScansNoUnsyncedTable`.

**Cost.** If such a column has no record, as in an earlier release's files, an id that the app draws before Levada runs counts as the backup's.

**Since.** Text keys are no longer parsed: see [1500](../1500-a-backup-lists-its-computed-keys.md).
