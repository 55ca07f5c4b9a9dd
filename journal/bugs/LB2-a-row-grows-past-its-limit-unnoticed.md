# LB2. A row grows past its limit unnoticed

**Found by.** An independent tester of a node's storage, as a lead.

**How it showed.** Nine updates each gave one column of a row 31 MiB. The manual says that a row of over 256 MiB hides its table. The node said nothing, went on syncing, and took 1,748 MiB.

**Cause.** The tailer measures a row as it is in the stream, where Postgres leaves out long values that an update has not changed. Only a node sees the whole row, in `fillKept` (internal/store/coalesce.go), which did not measure it.

**Fix.** The copy takes neither such a row nor any later change of its table (internal/store/overgrown.go). It treats all that follows as one unfinished transaction, so nothing of that is shown or saved, and after a crash it meets the row again. The node asks Postgres to hide the table, as a first copy does. That migration comes through the log and ends the transaction. The backfill then names the row, and waits at it.

**Cost.** A node's clients get no updates from that row's commit until the migration has come, for which the node must reach Postgres. If the row was too long only for a moment, the table is still backfilled once.

**Memory.** Twenty such updates in one transaction took a node 21,320 MiB, and with this fix alone 6,445. Most of that was for the updates within the limit: see [LB5](LB5-updates-of-one-long-row-take-gigabytes.md).

**What was considered.** A node could call its copy damaged, but every node would then drop its clients at once. The tailer could ask Postgres for the length, at the cost of a query for most updates of long rows. A node could ask for the table to be hidden and go on taking the row meanwhile, but one transaction or a backlog could then grow it without bound.

**Tests.** `TestARowThatIsTooLongOnlyWithItsUnchangedValuesIsNamedAndAwaited`, `TestACopyThatHasLeftOutARowIsNeverSaved` and `TestACopyThatHasLeftOutARowGoesOnOnceThatTableIsGivenUp`.
