# TP7. A partition that was made again counted as restored

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `DROP TABLE event2` and `CREATE TABLE event2 PARTITION OF event`, all writes waited for `levada resume`, if the table's first column had a default.

**Cause.** The fix of N3-partition told `ATTACH` by a second write of the first column's row in the catalog. Storing an inherited default is such a write too.

**Fix.** A partition counts as attached if a column's row was written by the very command that linked it to its parent, which only `ATTACH` does.

**Test.** `TestOnlyAnAttachedPartitionCountsAsOne`, with defaults, identities, generated columns and keys, on Postgres 15, 17 and 18.

**Cost.** None.
