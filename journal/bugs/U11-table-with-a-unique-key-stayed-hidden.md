# U11. A table whose key is a unique index stayed hidden after a migration

**Found by.** The review of b9051ec.

**How it showed.** After it got a partition, a primary key or a new copy of its index, its queries were `migrating` for good.

**Cause.** Levada made the index its replica identity, and only when an epoch began or a configuration was applied. A new partition has no identity, and that of a dropped or outdone index is of no use.

**Fix.** Such a table gets `REPLICA IDENTITY FULL`, which suits any key. The event trigger gives it to a new partition at once. The reconciler gives an identity to any relation that has lacked one for five seconds.

**Test.** `TestATableKeyedByAUniqueIndexSurvivesMigrations`, `TestANewPartitionOfATableWithoutAPrimaryKeyIsGivenAnIdentity`.

Each identity that the event trigger set fired it again, and every level set all the remaining ones: attaching 8 partitions at once took 36 statements, and 32 took 4 s under the table's lock.
Each level now sets one (`TestEachOfManyNewPartitionsIsGivenItsIdentityOnce`).

**Cost.** Updates and deletes of such a table log the whole old row. A table that spends five seconds between two primary keys, and has another unique index, is left with `FULL`.

**On Postgres 18** a table with a generated column cannot have `FULL`, so it gets the index. At first, a table that got such a column after Levada had given it `FULL` was hidden until an operator changed that, and so was one
that had the index and got a primary key on other columns. Levada now remembers which identity it set, and replaces its own when a migration outdoes it (`TestAnIdentityOfLevadasGivesWayToAMigrationOnPostgres18`).
`TestATableWhoseUpdatesPostgresWouldRefuseIsHiddenUntilItIsMended` now has the app set `FULL` itself.
