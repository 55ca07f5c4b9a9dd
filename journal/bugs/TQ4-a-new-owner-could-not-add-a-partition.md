# TQ4. A table's new owner could not add a partition

**Found by.** An independent tester of operations.

**How it showed.** After `REASSIGN OWNED`, `CREATE TABLE ... PARTITION OF` failed with "permission denied for function", if the table had a synced generated column.

**Cause.** The owner got the right to run `levada.emit_generated` only when the table's note changed, and a note does not have the owner.

**Fix.** `levada.grant_emitter` runs at the start of each `CREATE TABLE` and `ALTER TABLE`, and whenever the reconciler compares the catalog. Without event triggers, the grant so comes within a second if a tailer runs.

**Test.** `TestTheNextOwnerOfATableWithAGeneratedColumnMayAddAPartition`.

**Cost.** One more query for each of those commands.
