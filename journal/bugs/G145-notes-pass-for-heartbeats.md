# G145. A migration that leaves the synced schema as it was passes for a heartbeat

This is what is left of G172. A migration that adds an unsynced column to a synced table is a version with no ops. If it has a replication origin's timestamp, a node believes that time, and misreports how far behind it is. No answer is wrong or late.

**Found by.** The developer who fixed G172.

**Why it stayed open.** No fix was built. Nothing in the log tells such a commit from a heartbeat. A flag would change the log's format, and another time would have to be the same from every tailer, old or new, since nodes tell forked histories apart by it.

**Test.** `TestAMigrationOfUnsyncedColumnsCannotPassForAHeartbeat`.

**Closed** by [979](../0979-four-small-stalls.md).
