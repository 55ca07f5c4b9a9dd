# One hub for life

Replaced by [582](0582-route-first-and-immutable-sets.md).

**Problem.** Each migration started new hubs and opened every view again, even for a new table ([222](0222-what-a-migration-costs.md)). A group had no patch
while its own views opened, up to 5.8 s on a full node.

**Options,** the first two on paper.

1. Recast held rows in place. A new column still has to be sent to every client that holds the table, so this would need pacing, and with it two layouts at once.
2. Keep the stages, and skip them for migrations that change no column. That is more code, and does nothing for the commonest migration.
3. Let one hub have several *generations* of a table. The copy keeps the very same object for a table that a migration leaves alone, and a form names
   generations. Moving a group on is then what a new token already does: compile its queries again, and most find their views open.

**Choice.** 3 (7571b7e). A *scout*, a group without a client, opens the new views first, so a group that is not held never waits. Former loops, the
usher's goroutine and frozen stages are gone, and the random test now runs the real code where it had a copy. The code for moving groups went from 613 lines
to 503; all product code together grew by 31.

`scripts/measure.sh small --fault migrate`: 5,000 clients, the node on two cores, and Postgres and the load on one more, of a machine with a load of 50 to 95. The
checker compared only 30 states a run with SQL, and found nothing. The longest wait of a commit, in seconds, for each run:

| | before (8ba91f7) | c559135 | 5fef18c | 2c98306 |
|---|---|---|---|---|
| add a column, a filled one, an index, a table | 0.33, 0.42, 2.1 | 0.22, 0.30, 0.28 | 0.20, 0.32, 0.27 | 0.25, 0.24 |
| tighten and restore a rule that reaches everyone | 4.1, 3.9, 4.8 | 2.1, 1.9, 4.4 | 3.6, 1.7, 2.0 | 2.0, 1.5 |
| drop two columns and a table | 0.64, 0.51, 0.71 | 1.9, 0.95, 1.3 | 1.3, 1.7, 1.4 | 0.56, 0.19 |
| the worst of all steps | 4.3, 4.6, 4.9 | 4.2, 3.6, 4.4 | 3.9, 4.9, 3.9 | 7.8, 5.0 |
| an open, p99 over all steps | 0.31, 0.27, 1.2 | 1.7, 1.9, 2.5 | 1.3, 0.92, 1.1 | 3.8, 0.64 |
| the node's cores | 1.43 to 1.48 | 0.88 to 0.91 | 0.88 to 0.89 | 0.88 to 0.89 |
| the load's own worst lag | 0.56, 0.65, 1.6 | 1.2, 0.80, 2.3 | 1.4, 1.3, 1.2 | 3.8, 0.76 |

The last steps rewrite and rename columns that most queries need. Before, they fell after the load had ended, so the rows over all steps do not compare like with like.

**Two of the eight runs failed,** the last of c559135 and the first of 2c98306: 1 and 13 clients lost their sockets. The one had heard nothing for 4.8 s. Those are the
two runs in which the load itself lagged by over 2 s, more than a beat has to spare. That is likely the cause, and I have not shown it. No full node was measured.

**Wrong on the way.**

- Idle clients went on showing a dropped column until their move: 219 updates never arrived. Telling all at once gave the third row above; they are now told in turn.
- A held group's new queries waited for its turn. It now goes first.
- Routes were known by the table's id, so a child's change reached only one generation of its parent. I found that by reading, after 2,500 seeds had passed.
- A second reader found three more: a leak through a renamed column of an index (ebe0516), snapshots that doubled with each lost column (b4e06b8), and openings
  replayed across a migration (4058b90). The 20,000 seeds that I had run met none of them, since groups seldom lingered for long there. They now do.

**Given up.** A hub that would have held most groups used to stop at the version before, where it could still drop closed queries on time. Now a held group drops nothing until it
has moved on, so promise 12 allows for that. A drop at the old version would need the counts of that version.
