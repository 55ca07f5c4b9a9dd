# F5. The checker took a rounded time for a doubled write

**Found by.** The review of b9051ec.

**How it showed.** On a schema that keeps times to the millisecond, a client wrote one row twice within a millisecond, and a migration came between the two commits. The lab reported that the second write had been applied in the first one's commit.

**Cause.** The checker excuses a value that another write to the same row may have left. It told rows apart by a pointer to their table, and each migration makes new tables.

**Fix.** It compares the tables' indexes. A time in such a column still counts as unique to its write, so a doubled write is found there as before.

**Test.** `TestARoundedTimeIsNoDoubledWrite`.

**Cost.** None.

**Checked independently.** A table keeps its index across migrations, and the checker already names rows by it, so the excuse is now the same with a migration as without. `TestAWriteThatIsDoubledAcrossAMigrationIsFound` plants a write
that is applied again after a migration, in the commit of a write to another row. It is found.
