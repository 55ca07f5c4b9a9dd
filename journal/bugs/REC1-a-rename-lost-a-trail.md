# REC1. A rename between two conditional edits rejected the second

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** A trigger raised `version`. The table or that column was renamed between two chained edits, and the second was `changed`.

**Cause.** A trail went by the present names of its table and its columns.

**Fix.** It goes by the table's OID and the columns' numbers.

**What failed.** The schema's own id of a table changes with its name.

**Tests.** `TestATrailOutlastsARename`.

**Cost.** A look at the catalog for each trail. A move by a dump loses the trails, which can only reject a write.
