# FL5. Sampling many unsynced tables kept Postgres busy

**Found by.** An independent tester of the fixes to restores.

**How it showed.** Foreign keys led to 500 unsynced tables. Levada took 15% of a core in Postgres when idle and about 70% under light updates, against 1.2% and 5.8% before. With 50 tables, one run gave 2.2% and 39%.

**Cause.** A regression from the fixes of [FG3](FG3-an-unsynced-tables-record-lagged.md) and [FG5](FG5-a-number-given-by-an-update.md). `levada.witness` visits each of those tables once a second, and again for each batch of ids.

**Why it is open.** No repair was tried. Sampling less often would let the record lag, as in FG3.

**Tests.** `TestRecordingAnIDDoesNotVisitEveryUnsyncedTable`, which is expected to fail. It counts one batch's searches, and not processor time.
