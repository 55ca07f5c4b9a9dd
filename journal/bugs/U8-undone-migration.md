# U8. Without the event trigger, a migration that was undone left wrong rows

**Found by.** The review of b9051ec.

**How it showed.** Detaching a partition, changing it and attaching it again, in one transaction, left the old rows on every node for ever. So did loading a partition unlogged, and swapping the names of two
columns or labels around an update.

**Cause.** Only the catalog before and after was compared, and the two were alike.

**Fix.** A shape now has the traces that such a migration leaves: the transaction that attached each partition, that named each label, and that enabled the trigger for generated columns, and a partition's file.
What has another trace is backfilled. Swapped columns are found in the stream, which lists the columns in their order. A column's own row in the catalog was no use for that, since `SET DEFAULT` and `GRANT`
change it too. It does serve for a generated column, which is not in the stream.

**Test.** `TestAMigrationThatIsUndoneInItsTransactionIsFollowed`. `TestDroppingAColumnHidesNoOtherWithoutTheEventTrigger` guards against a needless backfill.

**Cost.** Without the event trigger, `VACUUM FULL`, `CLUSTER` or `TRUNCATE` of a partition has its table backfilled, and a further generated column has the other generated ones backfilled.

**Later.** A file that a new column explained did not count at first, which was [U34](U34-unlogged-load-beside-a-rewrite.md). For a partition that came and went, see [U40](U40-partition-that-came-and-went.md).
