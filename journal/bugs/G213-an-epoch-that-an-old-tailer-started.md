# G213. An epoch that an old tailer had started got no reports

**How it showed.** During a rolling upgrade from 5deba89b, an old node starts the epoch after the new SQL has been installed. Later, before Postgres 17, a migration under `REPEATABLE READ`
left old values `complete` for 5 s, although every node was new by then.

**Found by.** A tester of the fixes of [G153](G153-a-migration-with-an-old-snapshot.md) and G160, which caused it.

**The cause.** The binary that starts an epoch chooses which of Levada's own tables are published, and the old one does not know `levada.touched`. So the trigger's reports were never sent.

**The fix.** If the publication lacks that table, `levada.report_command` ends the epoch in place of making a report.

**What was rejected.** `levada.drift` could end such an epoch at once, but an old tailer would then start and end epochs until a new one took over.

**The test.** `TestAReportThatNoTailerWouldGetEndsTheEpoch`.

**What it cost.** In such an epoch, and before Postgres 17, the first migration above `READ COMMITTED` makes every node copy again.
