# A record does not spare the new node its queries

After a crash, the new node opens every view of every arriving client. Could it build them from the record instead?

We did not build that. We measured the least that it would have to do. A view needs its rows, with their contents and
versions, to order them, to route changes and to know what the client lacks. A record has only keys, so each row must
be fetched from the copy. `TRIAL_RESTORE=1` in `aaef096` does that after each real opening, and times both. It fetches
the rows at once, while they are in the processor's caches, and again 256 openings later. One run each, in wall time on a
busy machine ([140](0140-records-behind-the-patches.md)), so only the ratios mean anything.

| | views | rows read to open | rows held | opening | fetching at once | fetching later |
|---|---|---|---|---|---|---|
| Tallyboard | 112,703 | 7.0 M | 2.6 M | 11.2 s | 2.2 s | 4.1 s (37%) |
| Quaydesk | 92,419 | 8.0 M | 1.4 M | 25.3 s | 3.0 s | 4.8 s (19%) |

Our guess was that fetching by key would cost as much as the query, whose index scans read neighbouring rows. That
was wrong: it is a third or less. But the fetch builds no window, and opening is not most of a crash. When 3,310
Tallyboard clients moved, the survivor used 10.4 s of CPU in the four seconds that it took. Opening was 3.2 s of a profile
that covers those and eleven ordinary seconds more. So **the most to gain is 2 s of CPU in 10, a fifth**, before these costs:

- **The record is old.** Its keys show what a window held then, not that no row has entered since. To know that, the node
  must scan the index again, which is the query, or replay the log since the record through the restored view. A record is
  often a minute old: 90,000 commits here, from a different place for each client. The copy keeps no such history.
- **Queries opened since are not in it.** 5,000 clients with 22 queries each open 880 a second, so up to half are newer
  than a record of a minute ago.
- **It would have to be larger**: keys by window, with the rejected candidates and the rows that rules read.

Only a record written before each patch is fresh enough, and that costs the node over two cores all the time (140), to save
2 s once. So the queries run again. What that costs is room: a node must keep cores free for the openings of a crash.
