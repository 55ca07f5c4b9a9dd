# What a migration costs the clients

**Problem.** Views, plans and held rows are all made for one schema. Changing them in place would have touched every operator, and
the path of every commit. Opening them all again costs as much as every client's first load.

**Choice.** A hub has one schema for life. A migration starts new hubs, and groups move to them as they do between busy loops. If the new
schema only adds to the old, the old hubs go on getting every tick, cast back to their schema, so a group waits only for its own views to open.
Otherwise they stay at the version before, and each group waits for its turn.

Tallyboard at scale 0.005, 1,000 clients on two nodes, on a shared and busy machine. The longest that a commit waited:

| | |
|---|--:|
| add a column with a default | 15 ms |
| add one that is filled | 43 ms |
| add an index and a table | 17 ms |
| tighten a rule; restore it | 1.1 s; 2.1 s |
| rename and retype columns | 1.7 s |
| drop columns and a table | 1.6 s |

That was 2914cc7. With 13,333 clients on one node (scale 0.05, 1,000 commits a second, 3 shared cores) the last three took 17 to 25 s, for
everybody, although nobody used the dropped columns. So "fails only the queries that use it" was true of answers and not of time.

**Narrowing** (395271e). The old hub goes on under what is left of its schema, and holds only the groups that name what is gone or whose
read rule has changed. Two things were in the way. A view knows a row by all its bytes, so a dropped cell would have looked like a change
to rows that nobody wrote: the old hub takes such cells from the last snapshot that had them. And the client must stop showing the column at
that version without being sent its rows again: it gets a schema in which the column has no name. On the small run, renaming and dropping fell to
105 and 87 ms, and a rule to 0.5 s. My first try forgot closed queries as it took them out, and the checker found 56 dropped before their time.

**A wrong guess.** I moved a group as soon as it opened a query, since that might need the new schema. On the full node that is 2,500 moves a
second with no pacing. Even adding a column then stalled some clients for 21 s, and the run failed with 36 late drops. Since cb9d0a0 an open moves its
group only if it does not compile under the old schema, or the group must wait anyway.

The same full node after that, once, with no violation. The machine's load was about 40, against 80 in the failed run, so not all of the gain is the change's:

| | longest wait | until every group had moved |
|---|--:|--:|
| add a column with a default | 5.8 s | 34 s |
| add one that is filled | 1.8 s | 19 s |
| add an index and a table | not told apart from the next | 49 s |
| tighten a rule; restore it | 11.2 s; 9.0 s | 11 s; 9 s |
| rename and retype columns | 5.0 s, perhaps left from the last | 22 s |

The drop came after the load had ended. Outside the two rule changes, the p99 of the seconds sampled was 48 to 459 ms. 421 updates never arrived, all around the
rule changes, because their clients left while they waited.

**Late drops.** Under `migrate+overload` a group was held for 10 s after its move, and its closed queries were dropped late. One cause: a moved group
counted as arriving, so it also waited for the queries that it had only just opened, which stand in the last lane. Since 7a354b8 it waits only for those that it had
complete. One run on each workload then passed; in both, only the filled column fell within the overload. A drop travels in a patch, so a long enough wait still makes it late.
The table above is from before this change.

**Left as it is** (until [321](0321-one-hub-for-life.md)). A rule takes effect at one version, so whoever depends on it waits for new views. Opening again only the views that it reaches,
in the same hub, would shorten that; I have not tried it.

**A large fill.** 10 million narrow rows, one node, one client that writes 40 times a second, `--fill-rate 100000`, a shared machine. It took
115 s, at 94,000 rows a second. The node used half a core and 72 to 98 MB throughout, the tailer a sixth of a core and under 90 MB. A write came back to its client
in 1.9 ms at the median and 13 ms at p99. One took 6.2 s: the first after the `ALTER`, while Postgres decoded the 1.4 GB of WAL of its own rewrite.
I have not run 50 million; at the default rate that would take 42 minutes.
