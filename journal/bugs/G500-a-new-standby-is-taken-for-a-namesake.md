# G500. A new standby without a slot is taken for a namesake, and forgotten

**Found by.** The developer of the fix of [G304](G304-a-standby-that-reconnected-was-awaited-twice.md), which caused it and recorded it as a cost.

**How it shows.** Two standbys have one `application_name`, and only the first has a slot. The second catches up, is recorded, and leaves. The next look forgets it.
Commits are then delivered without it, so to promote it can lose writes that were reported saved.

**Cause.** A standby that has a slot is also seen without it, as its connection begins and ends. Until two looks have seen the second one stream, it is taken for such a connection. A role without `pg_read_all_stats` goes by a minute instead.

**Test.** `TestANewStandbyWithoutASlotIsAwaitedThoughANamesakeHasOne`, with that grant and without. It shows that the standby is forgotten, and makes no failover.

**Fix.** [The operator now names the standbys](../0920-the-operator-names-the-standbys.md), and no connection is taken for another.
