# FO4. A new index for the same key hides a table (open)

**Found by.** An independent tester of the fixes.

**How it showed.** A table was backfilled after `REINDEX CONCURRENTLY` of a key that is a plain unique index. With polling, so was a partitioned table whose key was widened.

**Cause.** The fix of [TQ1](TQ1-a-key-that-was-away-between-two-looks.md) needs an index, a constraint or a file that both looks have seen. Neither change left one.

**What failed.** With the file of a leaf's index standing for the partitioned index, a wider key still had its table backfilled. Postgres seems to rebuild those indexes too.

**Why it is open.** After a reindex that no look saw halfway, we found nothing in the catalog that differs from a drop and a later `CREATE INDEX CONCURRENTLY`. To trust that would bring back TQ1's wrong rows.
`TestReindexingAKeyWithoutAConstraintHidesNothing` is expected to fail. From Postgres 17, an event trigger could perhaps note the new index at the command's first commit. That was not built.

**Also weighed.** A mark that an index came from a concurrent reindex would be no proof, since it does not say of which index: that one may itself have been made after duplicates.
