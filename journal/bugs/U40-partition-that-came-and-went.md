# U40. The versions during a short-lived partition lacked its rows

**How it showed.** Without the event trigger, a partition was made, written and dropped while no tailer ran. The versions between were served without its rows.

**Cause.** The catalog was the same at both looks, and changes of a relation that no note has were passed over.

**Fix.** Such a change hides each partitioned table whose key the relation has, until the next note, and that table is backfilled. A table that has been renamed, or taken out of the configuration, is still in the stream
for a moment, so its entry remembers its leaves.

**Test.** `TestATableIsHiddenWhileItHasAPartitionThatNoLookSaw`. `TestATableThatIsNoLongerSyncedIsNotTakenForAPartition` guards against a needless backfill.

**Cost.** The stream does not name a partition's table, so another partitioned table whose key has the same names is backfilled too.

## A partition that nobody writes to

**How it showed.** Rows that a partition had when it was attached are not in the stream. If it was dropped before the next look, the versions between lacked them.

**Found by.** The developer who made the fix above, who also argued that no fix is possible: the stream and every row of the catalog that a query can read are the same as if it had never been attached.

**What that argument missed.** The partition's row in `pg_inherits` is dead, but it is still there, since the slot keeps the catalog's dead rows until a tailer is past them. Its entry in `pg_inherits_parent_index` names the table.
And any role can count the entries that a scan passes, at once, with `pg_stat_get_xact_tuples_returned`. That count less the live rows is the number of dead ones. It survives `VACUUM FULL` and `REINDEX` of that catalog.

**Fix.** Without the event trigger, a partitioned table's shape has these *ghosts* (`levada.ghosts`). A new one counts as a migration: it gets a late note, and the table is hidden and backfilled. One that goes changes nothing.
An `ATTACH` that is still open has a ghost too, and adds no other if it then commits and is undone. So a ghost also counts as new when the transactions that have its table locked for a migration change.

**Test.** `TestAPartitionThatIsOnlyAttachedBetweenTwoLooksIsNoticed` and `TestAPartitionThatALookSawBeingAttachedIsNoticedWhenItHasGone`.

**Cost.** One more scan of that index for each partitioned table at each look. A needless backfill if a look sees a partition being added, or sees the table being altered or analyzed while it has a ghost.
A ghost stays until the slot and every open transaction are past it.

## Still open

`TestAPartitionThatNoLookSawIsAlwaysNoticed` shows two cases.

- **Ghosts can only be counted.** If an earlier one is cleared away between the same two looks in which another is made, the count stays. The test has a long transaction keep the first until the tailer has stopped.
  Hiding the table for as long as it has any ghost would be safe, but then dropping an old partition during a `pg_dump` would hide its table until the dump had ended.
- **With the triggers installed, and `event_triggers = off`,** ghosts are not looked for. An ordinary open `ATTACH` would look like a hidden one, and its late note would make every delivery wait for its commit.

Two other ways were considered, and not built. A tailer could commit a mark with each look, and join all commits between two marks into one version. That needs a flush for each look, and a first copy, whose position
nobody can choose, would fall inside a version. Or an empty index `ON ONLY` the table would record an `ATTACH` for good, in its `relhassubclass`. But that changes the app's schema, and makes each `ATTACH` scan its partition.

## Two attempts that failed

Both were built, passed their half of that test, and were not kept.

**Naming each ghost by the horizon.** A ghost can be cleared only when the oldest `xmin` of the slots and sessions moves, so that was added to its text, and a ghost that outlived a move counted as new. But the horizon moves many times before it passes a ghost.
With another logical slot lagging behind, one dropped partition cost five needless backfills in eight steps of that slot, where there had been none. A reader that lags by an hour would keep the table hidden for that hour. `TestAPartitionThatIsOnlyAttachedBetweenTwoLooksIsNoticed` failed too.
To ignore the moves below a ghost takes the id of the transaction that made it, which no query can read.

**Looking for ghosts beside the event triggers,** from Postgres 17. While another transaction had the table locked for an `ATTACH`, only the ghosts that the note already had were counted, so that an ordinary open one was no hidden migration.
That left the hole open for as long as any `ATTACH` was. It also broke ordinary use. The trigger looks with the snapshot from before its command, in which the command's own new row is a ghost, so a plain `CREATE TABLE ... PARTITION OF` while no tailer ran had the whole table hidden and backfilled.

Neither shows that no fix is possible. A ghost's partition could be found by bisecting `pg_inherits_relid_seqno_index` with the same counter. That was not built: it takes some 32 scans for each ghost at each look, that index does not name the table, and it would still miss a partition that is attached a second time.
