# U40. The versions during a short-lived partition lacked its rows

**How it showed.** Without the event trigger, a partition was made, written and dropped while no tailer ran. The versions between were served without its rows.

**Cause.** The catalog was the same at both looks, and changes of a relation that no note has were passed over.

**Fix.** Such a change hides each partitioned table whose key the relation has, until the next note, and that table is backfilled. A table that has been renamed, or taken out of the configuration, is still in the stream
for a moment, so its entry remembers its leaves.

**Test.** `TestATableIsHiddenWhileItHasAPartitionThatNoLookSaw`. `TestATableThatIsNoLongerSyncedIsNotTakenForAPartition` guards against a needless backfill.

**Cost.** The stream does not name a partition's table, so another partitioned table whose key has the same names is backfilled too.

**Still open.** Rows that a partition had when it was attached are not in the stream, and once it is gone the catalog has no trace of it. The versions before the first write to it lack them, and the later ones are right.
Hiding every partitioned table whenever a tailer starts would not close that, since it can also happen between two looks of a running one. The event trigger does.
