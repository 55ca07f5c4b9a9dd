# O61. A table is hidden while a partition is being created (partly fixed)

**How it showed.** Without the event trigger, a `CREATE TABLE ... PARTITION OF` that stayed open for 8 s had its table's queries `migrating` for those 8 s. Before U40's fix they were served until the commit.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** U40's fix finds a partition that came and went by counting the entries of `pg_inherits` that no query can see. An uncommitted entry counts too, so the table is hidden. Its backfill then waits for the
exclusive lock that the command holds on the table.

**Fix.** The other index of `pg_inherits` says whose an entry is. `levada.only_creating` counts the unseen entries of the relations that no snapshot shows, and that an open transaction has locked together with the table.
If those are all the unseen entries, none is a trace. The table is still backfilled after the commit.

**Tests.** `TestATableIsServedWhileAPartitionIsBeingCreated`, and for the opposite `TestAnOpenMigrationConcealsNoPartitionThatHasComeAndGone`.

**Cost.** While a synced table has an unseen entry, each look counts all of `pg_inherits` twice more.

**What is left.** No index has both a child and its parent, so the counts are of the whole database. A trace in any table hides this one as before, for as long as the slot keeps that trace.
`TestATableIsServedWhileAPartitionIsBeingCreatedAfterAnotherWasDropped` is expected to fail. `ATTACH PARTITION` takes a weaker lock, and the table is backfilled at once.
