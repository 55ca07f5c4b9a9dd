# LB2. A row grows past its limit unnoticed

**Open.**

**Found by.** An independent tester of a node's storage, as a lead.

**How it showed.** Nine updates each gave one column of a row 31 MiB. The manual says that a row of over 256 MiB hides its table. The node said nothing, went on syncing, and took 1,748 MiB.

**Cause.** The tailer measures a row as it is in the stream, where Postgres leaves out long values that an update has not changed. Only a node sees the whole row, in `fillKept` (internal/store/coalesce.go), and a node cannot hide a table.

**What was considered.** A node could call its copy damaged, so that the next copy finds the row. Every node would then drop its clients at once, which is worse than the bug. The tailer could ask Postgres for the length after each such update, at the cost of a query for most updates of long rows. We built neither.

**Test.** `TestARowThatGrowsTooLongOneValueAtATimeIsNamed`, which is expected to fail.
