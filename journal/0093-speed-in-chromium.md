# Speed and size in Chromium

`packages/client/test/speed.test.ts` syncs 50,000 rows from a real node into Chromium 156 with a profile on disk. A list is
the latest 50 issues of a project, each with its assignee and three comments with their authors. The largest project has
10,000 issues, held in the order that is worst for that list. **The machine was never quiet**: its load was 78 to 88 on 32
cores during these three runs at 0cc169a, so the tails are mostly other people's work. Milliseconds:

| | target | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| open a top-50, median of 33 | 5 | 1.45 | 1.11 | 1.04 |
| the slowest of those | | 7.3 | 8.7 | 6.6 |
| **the first of a page's life** | | **39** | **12.5** | **12.1** |
| a patch with 20 lists open: decode, check, apply, update every list; median | 1 | 0.38 | 0.47 | 0.48 |
| the same, 95th percentile | | 1.35 | 1.27 | 1.10 |
| the same, median, with 40 ms between patches instead of 4 | | 0.65 | 0.70 | 0.67 |
| **all that the thread does for a patch**, IndexedDB and the socket included; mean | | **1.27** | **1.29** | **1.34** |
| from the frame to the listener, which waits for the transaction; median | | 2.5 | 2.4 | 2.4 |
| from the start of a reload to a list with its rows, with no network; median of 5 | 300 | 294 | 186 | 226 |

At a load of 14 the reload's median was 109. Pinned to two cores of the busy machine, which the node and Postgres shared, it was
392. Client and hooks, with every export, are 22,235 bytes gzipped, against 30,000.

So the targets hold at the median, with two exceptions in bold. The first list builds two or three indexes over 20,000 to
30,000 rows, in code that is not yet compiled; after a reload that time is inside the reload's. And a patch is under 1 ms only without
storing it. At 4 ms apart the node merged some commits (381 to 437 patches for 500), which can only make a patch dearer.

**What was tried.** The first version (2462517) took 1.6 ms of the thread for a patch at a load of 14, and 2.8 ms with 20 ms
between patches. A profile showed `lastIndexOf` over a bucket of 10,000 as the largest single item, and then IndexedDB:
each patch made six reads that a lone leader has no use for. 8ba0a39 uses `indexOf`, commits with one read that the writes
do not wait for, says nothing on the channel when there is no other tab, keeps one timer for silence instead of
setting it for each frame, and skips entries whose lists are not stale. The load changed too much between runs to say what
each gained. I expected a tenth of these times; the profile is now flat, and the same code is slower when patches are
sparse, which points at cold caches.

The test asserts the three medians at ten times their targets, so that it passes on two busy cores. `LEVADA_SLACK=1` asserts
the targets themselves. The size has no slack.
