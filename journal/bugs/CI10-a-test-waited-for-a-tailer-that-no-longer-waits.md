# CI10. A test waited for a tailer that no longer waits

**Found by** CI, in `make race-upstream`.

**How it showed.** `TestAnUnnotedMigrationDoesNotCoverUpAHiddenOne` gave up waiting until `levada.vouch` waited for a lock. With four copies to a core, that happened 7 times in two minutes.

**Cause.** The test was wrong, and the tailer was right. When [O22](O22-two-migrations-stopped-all-sync.md) was fixed, a tailer that found a hidden migration queued for the note's row, and the test
waited for that before it ended the migration that held the row. Since 957bbe8d the tailer hides the table instead, and does not wait. The test went on passing by accident: four times a second the reconciler
tries the row for 20 ms while it holds the lock of `levada.vouch`. The test passed only if a heartbeat's look fell into those 20 ms, and the test's own poll did too.

**Fix.** The test keeps the first migration open until it has the version between the two, which forces the order that it had hoped for. It then ends that migration, and also checks that the table comes back whole.

**Test.** That test. Both its cases fail if any row in `levada.unnoted` spares the table the tailer's look, and "before" fails if the trigger records a shape that may cover up a hidden migration.

**Cost.** None.
