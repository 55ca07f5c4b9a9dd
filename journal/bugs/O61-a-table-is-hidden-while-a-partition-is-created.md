# O61. A table is hidden while a partition is being created (open)

**How it showed.** Without the event trigger, a `CREATE TABLE ... PARTITION OF` that stayed open for 8 s had its table's queries `migrating` for those 8 s. Before U40's fix they were served until the commit.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** U40's fix finds a partition that came and went by counting the entries of `pg_inherits` that no query can see. An uncommitted entry counts too, so the table is hidden. Its backfill then waits for the
exclusive lock that the command holds on the table.

**Why it is open.** No fix was built. One would have to pass over an unseen entry while a transaction that may have made it is open. But the count does not say whose an entry is, and neither do the locks:
a transaction that alters the table and creates any other looks the same. If the entry were a real trace, versions that lack a partition's rows would be delivered meanwhile. To undo U40's fix would bring back that
wrong answer too, which is worse than hiding a table that Postgres keeps from the app as well. `ATTACH PARTITION` takes a weaker lock, and the table is backfilled at once.

**Test.** `TestATableIsServedWhileAPartitionIsBeingCreated`, which is expected to fail.
