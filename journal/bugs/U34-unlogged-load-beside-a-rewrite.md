# U34. An unlogged load was missed if the same migration rewrote the partition

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** Without the event trigger, a migration loaded a partition unlogged and added a `serial` column. If that column was not synced, the rows were missing for ever. If it was, they were missing until it had been
backfilled, and an update of one found no row in the copy.

**Cause.** A partition's new file is the only trace of `SET UNLOGGED`, and it did not count if a column explained it.

**Fix.** It always counts. The catalog is the same after one rewrite as after three, so nothing finer can be right.

**Test.** `TestAnUnloggedLoadIsNoticedBesideARewrite`, `TestAnUnloggedLoadHidesItsTableBesideANewColumn`.

`TestHarmlessDDLChangesNoSchema` expected no backfill after two such rewrites, which is this bug. Without the event trigger it now expects one, of that table alone. It is the same with the trigger, and
`TestRewritingATableForAnUnsyncedColumnChangesNoSchemaWithoutTheEventTrigger` keeps the old expectation for a table without partitions.

**Cost.** Without the event trigger, any rewrite of a partitioned table hides it until it has been backfilled.
