# An hour of churn

Does anything grow while clients come and go? Tallyboard at scale 0.005 ran for an hour on two nodes, a tailer, a log server and a record
database: 1,000 clients, five of them replaced each second (19,214 first loads in all), 1% away for long, and 15 commits a second. The build
was 66fc01d, with the retention of records made a setting. The machine was shared and very busy. The checker found no violation, and there were no misses.

Two bounds are too wide to be reached in an hour, so we narrowed them: records were kept for 5 minutes, not 7 days (`records_s`), and the log
to 16 MiB. Sizes are in MiB; a pair is the two nodes.

| minute | 10 | 20 | 30 | 40 | 50 | 60 | |
|---|---|---|---|---|---|---|---|
| goroutines | 51, 50 | 50, 51 | 50, 50 | 52, 52 | 52, 50 | 50, 50 | level, as were open files |
| views and rows, outside the heap | 23, 23 | 24, 23 | 23, 23 | 23, 24 | 24, 23 | 24, 23 | level |
| heap, after a collection | 16, 16 | 19, 18 | 21, 19 | 22, 20 | 24, 20 | 21, 23 | **crept** |
| all anonymous memory | 75, 75 | 79, 79 | 82, 75 | 85, 80 | 85, 83 | 89, 82 | **crept** |
| a node's disk | 26.3 | 27.9 | 28.4 | 28.7 | 29.6 | 29.9 | follows the database, which grew from 58 to 68 |
| records | 2,988 | 2,610 | 2,631 | 3,107 | 3,115 | 2,947 | level |
| their bytes; their table's | 6.4; 20 | 5.6; 26 | 5.8; 28 | 6.9; 28 | 7.0; 28 | 6.7; 28 | level from minute 31 |
| WAL that the slot keeps | 3.0 | 2.8 | 0.6 | 2.7 | 3.0 | 2.0 | level; at most 3.1 in 61 samples |
| the log's disk | 3.0 | 5.9 | 8.8 | 11.8 | 14.7 | 17.7 | had only just reached its bound |
| ledger rows | 1,781 | 3,236 | 4,781 | 6,316 | 7,827 | 9,355 | **grows, by design** |

**The heap.** Profiles put most of the growth in one place: the buffer in which a scan sorts rows that tie in its index went from 1–2 MiB at minute 5
to 5–6 at minute 55. Scans are reused, and each in turn met a long run of ties and kept room for it. It is bounded, but by the number of scans
times the largest such run, which on a large database is no comfort. A scan now lets go of a buffer of over 512 rows (e96570b). With that, at ten times the churn,
the heap went from 14.4 to 15.8 MiB between minutes 1 and 7, and those buffers held 0.5 and 2.0 MiB. Seven minutes do not show that it is level;
the hour has not been run again. The next largest growth, 2 to 4 MiB, was a pool of the store's buffers.

**The log** was seen to level in a second run, of 24 minutes at ee394ed with a bound of 2 MiB: its disk rose to 3.8, then went up and down between 2.1 and 3.1,
since it drops whole files. That run had four times the churn, and otherwise the same picture, with the same creep.

**The ledger** has a row for each device that has ever written, until 97 days after its last write, and no hour can show that levelling.
The time is not a setting: every node and the SQL function must agree on it, or a write could be applied twice. Its collection is tested with
back-dated rows instead.

**Records at the default** would not have been level either, for a week: about 2.2 KB for each client that has come, in a table four times that size,
since its pages are left half empty and it is rewritten. An app with many passing visitors should lower `records_s`. That is not free: in 25
returns from an absence, a node had to ask for the keys 21 times.

One thing is unexplained. Commit to client was 27 ms at p99, but the largest sample was 21 s, while no delivery of the hot row took over 77 ms.
So the nodes did not stall, and we suspect how the lab dates a row that moves into view. We did not confirm that.
