# A second hour of churn

132 ended with a creep in memory and a fix that had run for seven minutes. We ran the hour twice more, larger: Tallyboard at scale 0.02, two nodes,
2,000 clients of which 20 are replaced each second, and 60 commits a second. The machine was shared. `scripts/hour.sh` makes the run, the samples and the plot.

**Before this round's changes** (`267e03c`), the heap was level, 24 to 26 MiB: that fix holds. But a node's anonymous memory went from 116 to 132 MiB. Near the end the views'
arena had 64 MiB resident for 53 to 55 in use, as a freed block served only its own size, and the copy held 5 MiB for undoing deaths (240). Both have since been
mended. The ledger grew without end, and 8,000 to 12,000 records took a database of up to 114 MiB.

**After them** (`8b5a07f`), there were 71,812 first loads, no miss, and no violation in 1,000 states compared with SQL. Commit to client was 17 ms at p99, and 455 at most.
Three bounds were narrowed so that the hour reaches them: `records_mib` 64, `ledger_s` 1,200, and the log 8 MiB. The nodes had `GOMAXPROCS=3`, and each sample forces a collection.

![An hour of churn](runs/hour.svg)

Means of a sample each minute; sizes in MiB; a pair is the two nodes.

| minutes | 10–24 | 25–42 | 43–59 | |
|---|---|---|---|---|
| anonymous memory | 153.8, 153.2 | 152.5, 153.7 | 153.9, 154.1 | level |
| live heap | 28.7, 28.6 | 28.3, 28.7 | 28.5, 28.6 | level |
| goroutines | 53, 53 | 53, 53 | 53, 53 | level, as were open files |
| records | 9,042 | 8,947 | 8,624 | level |
| their database | 39.2 | 40.9 | 40.9 | level |
| ledger rows | 6,946 | 8,488 | 8,402 | level from minute 21 |
| WAL that the slot keeps | 3.4 | 3.1 | 3.7 | level; at most 18.3 |
| the log's disk | 9.0 | 8.8 | 8.9 | level |
| the log's memory; the tailer's | 40.5; 31.7 | 33.0; 31.9 | 34.4; 32.0 | level |
| a node's disk | 107 | 112 | 116 | **grows with the data** |
| the app's database | 210 | 222 | 232 | Tallyboard inserts more than it deletes |

The copy stayed at half the database's size. Memory is level at a higher figure than before, since a small heap is now left more room between collections.

**What it does not show.** It is a fiftieth of the target's rows and commits, so it has no large merge, and it has no fault. Counted strictly, the largest sample was 36 s, and
among the smallest audiences 6.7 s. We did not trace those; the lab can date a row that moves into view [too early](../lab/README.md#how-it-counts).
