# O61. A table is hidden while a partition is being created (partly fixed)

**How it showed.** Without the event trigger, a `CREATE TABLE ... PARTITION OF` that stayed open for 8 s had its table's queries `migrating` for those 8 s. Before U40's fix they were served until the commit.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** U40's fix finds a partition that came and went by counting the entries of `pg_inherits` that no query can see. An uncommitted entry counts too, so the table is hidden. Its backfill then waits for the
exclusive lock that the command holds on the table.

**Fix.** The other index of `pg_inherits` says whose an entry is. `levada.only_creating` counts the unseen entries of the relations that no snapshot shows, and that an open transaction has locked together with the table.
If those are all the unseen entries, none is a trace. The table is still backfilled after the commit.

**Tests.** `TestATableIsServedWhileAPartitionIsBeingCreated`, and for the opposite `TestAnOpenMigrationConcealsNoPartitionThatHasComeAndGone`.

**Cost.** While a synced table has an unseen entry, each look counts all of `pg_inherits` twice more.

**Other tables' traces.** No index has both a child and its parent, so the counts were at first of the whole database. Now they are of what the transaction has locked, and the indexes of that.
Without those indexes the count would be wrong: a new partition's index has an entry too, and the lock on its parent index is not kept.

**What is left.** A trace under the table itself, or under another that the transaction has locked, hides the table for as long as the slot keeps that trace. To subtract the new entries, we would have to tell a new table from a new index, and no snapshot shows either.
`TestATableIsServedWhileAPartitionIsBeingCreatedAfterItHasLostAnother` is expected to fail. `ATTACH PARTITION` takes a weaker lock, and the table is backfilled at once.
