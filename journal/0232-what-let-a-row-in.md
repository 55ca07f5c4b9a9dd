# What let a row in

The headline run's longest wait was 62 s, with no stall anywhere. 62 of its 202 million samples were over 5 s, and each was of a row that
was new to an idle client. A row can be created out of sight, and come into a list a minute later when the row above it goes. The lab's
clients keep only hashes, so they blamed the row's own commit. While such samples stood, `max` said nothing, and could hide a real stall.
They could also pass for a fault's proof, or lengthen a recovery.

| option | |
|---|---|
| count an entering row from the patch's own version | Hides a stall of any client that gets only new rows. |
| trust that the node was current for other clients | Hides a group that is held or forgotten. |
| run the queries in the load process | A second engine, on the path of every patch. |
| **ask SQL afterwards** (`6ad8a89`) | chosen |

A sample is in doubt if its commit touched only rows that were new to the client, and is over 100 ms older than the patch's version.
The 200 longest are held back, with the client's claims and queries. As the checker replays the history, it asks at up to eight versions
before the patch whether those queries needed any row of that commit. If at one they did not, the sample counts from the next commit. That is still no
less than the true wait. If they did, it stands, as do all beyond the 200. `commit_strict_ms` keeps the old figure.

A held row that is changed and changed back between two patches still counts from the first change. The target asks for a sample for
each commit that touched a row, and none of the 62 was of that kind. The report's events now tell it apart.

## Where a run's minutes go

Runs of the slice had taken 6 to 8 minutes, and two had been given up at eight. The report now says where the time went. For Quaydesk at
scale 1, on twelve cores and in memory: the node's first copy 57 s, first loads 13, load 90, converging 7, and the checker 53 for 3,000 states.
Seeding takes some three minutes more unless it is kept. Nothing waits idly; five nodes take five copies.

A state costs Postgres about 80 ms, at scale 0.02: two fifths to answer the queries, a third to answer them on the replica, and the rest to load and compare the rows.
No one part was worth a rewrite. The checker now gets the nodes' cores once they have stopped, and `--states` sets its length.

`scripts/measure.sh crash` counts correctly at scale 0.05, with four times the usual churn to provoke the miscount of `84f1ae2`:
1,026 clients resumed in 0.5 s with five nodes, and 2,455 in 2.2 s with two. Each run took under two minutes. We did not repeat them at scale 1.
