# FB9. After a crash and a restart, a good write was rejected

**Found by.** An independent tester of the fixes for restores.

**How it showed.** No node looked while Postgres crashed, was restarted cleanly, and made a checkpoint. A queued edit of the last row was rejected as `missing_id`.

**Cause.** Nothing in Postgres still showed where the recorded run had ended, so its cut fell back to the last mark.

**Fix.** If the epoch goes on, the tailer moves the cut up to the log's last version, and each node up to that of the copy which it has kept.

**Tests.** `TestAQueuedWriteReachesTheLatestRowAfterPostgresHasRestarted`.

**Cost.** One statement when a tailer or a node starts. A version that a killed node had delivered and not yet stored can still count as lost: e2e/known_fb9_test.go.

**What failed.** The log alone was not enough: after a clean stop, its last version was still behind the client's.
