# U40. The versions during a short-lived partition lacked its rows

**How it showed.** Without the event trigger, a partition was made, written and dropped while no tailer ran. The versions between were served without its rows.

**Cause.** The catalog was the same at both looks, and changes of a relation that no note has were passed over.

**Fix.** Such a change hides each partitioned table whose key the relation has, until the next note, and that table is backfilled. A table that has been renamed, or taken out of the configuration, is still in the stream
for a moment, so its entry remembers its leaves.

**Test.** `TestATableIsHiddenWhileItHasAPartitionThatNoLookSaw`. `TestATableThatIsNoLongerSyncedIsNotTakenForAPartition` guards against a needless backfill.

**Cost.** The stream does not name a partition's table, so another partitioned table whose key has the same names is backfilled too.

**Still open.** Rows that a partition had when it was attached are not in the stream, and once it is gone the catalog has no trace of it. The versions before the first write to it lack them, and the later ones are right.
Hiding every partitioned table whenever a tailer starts would not close that, since it can also happen between two looks of a running one. The event trigger does.

**Why no fix is possible without it.** Take two histories between the same two looks. In one, a table with rows is made, attached and dropped. In the other it is made and dropped, and attached to a table that is not synced, or to none.
`pgoutput` sends nothing for either, since no published row changes. Attaching leaves the parent's rows in `pg_class` and `pg_publication_rel` alone, because `relhassubclass` is already set, and the partition's own rows are deleted, which no snapshot of ours can read.
So the stream and the catalog are the same in both, while the right versions differ. Postgres's counters of deleted catalog rows are no evidence either: they come seconds late, and name no table. To be safe, a tailer would have to hide every partitioned table at every look.
