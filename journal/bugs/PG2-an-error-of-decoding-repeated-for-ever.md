# PG2. An error of decoding stopped all sync for good

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** As [PG1](PG1-a-rollback-to-a-savepoint-lost-a-row.md), but the other session truncated a table that the job then wrote. Every stream failed with "could not map filenode", also after restarts.

**Cause.** That of PG1. Besides, a tailer gave up its slot only for three errors that it knew.

**Fix.** That of PG1. Any other error of decoding, whether Postgres's or the tailer's own, now gives up the slot when it comes three times at one commit (`upstream/stuck.go`). A lost connection and an operator's cancelling do not count.

**Tests.** That of PG1, and `TestACommitThatNeverDecodesLeavesAGap`.

**Cost.** An error that would have passed at the fourth try costs each node a repair.
