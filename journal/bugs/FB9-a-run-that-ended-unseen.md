# FB9. After a crash and a restart, a good write was rejected

**Found by.** An independent tester of the fixes for restores.

**How it showed.** No node looked while Postgres crashed, was restarted cleanly, and made a checkpoint. A queued edit of the last row was rejected as `missing_id`.

**Cause.** Nothing in Postgres still showed where the recorded run had ended, so its cut fell back to the last mark.

**Fix.** If the epoch goes on, the tailer moves the cut up to the log's last version, and each node up to that of the copy which it has kept.

**Tests.** `TestAQueuedWriteReachesTheLatestRowAfterPostgresHasRestarted`.

**Cost.** One statement when a tailer or a node starts. A version that a killed node had delivered and not yet stored can still count as lost: e2e/known_fb9_test.go.

**What failed.** The log alone was not enough: after a clean stop, its last version was still behind the client's.

**Why the rest is open.** Two histories leave the same tables and the same slot. In one, the last row was delivered before the crash. In the other, a snapshot from before that row was put back, and the app made another in an unseen run.
Only the commit's exact position differs, and that can agree by chance. The fix would be a flushed commit before each delivery, on the way of every change. It was not built.

A row that a client has made is now [found by its age](../1740-old-rows-vouch-within-one-run.md), which leaves the app's own latest rows. No test stages that with two restarts.
