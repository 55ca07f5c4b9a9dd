# FL5. Sampling many unsynced tables kept Postgres busy

**Found by.** An independent tester of the fixes to restores.

**How it showed.** Foreign keys led to 500 unsynced tables. Levada took 15% of a core in Postgres when idle and about 70% under light updates, against 1.2% and 5.8% before. With 50 tables, one run gave 2.2% and 39%.

**Cause.** A regression from the fixes of [FG3](FG3-an-unsynced-tables-record-lagged.md) and [FG5](FG5-a-number-given-by-an-update.md). `levada.witness` visits each of those tables once a second, and again for each batch of ids.

**Fix.** The record names each unsynced table's sequence, so `levada.sample` compares them all in one statement, once a second. A batch of ids samples only the tables that it refers to directly.
The search of the catalog for such tables then waits fifty times as long as it took, and at most 10 s.

**Tests.** `TestRecordingAnIDDoesNotVisitEveryUnsyncedTable`. It counts one batch's searches, and not processor time.

**Cost.** In a large schema, a new unsynced table can lack a record for 10 s. Its rows' age decides meanwhile.

With 500 tables, one run gave 4% of a core when idle and 24% under updates.
