# A billion rows, on paper

**Question.** What does a node need for a billion rows of 1 KB, and when should runs be built once for all nodes? No machine of ours has the disk, so this scales the costs of [1130](1130-a-copy-on-disk.md). Nothing here was run.

**Measured,** on 9 million such rows at 3,000 commits a second: 1,134 bytes for each row; 2 to 3 reads and 2.6 to 7 KB written for each commit; 130 to 170 µs of processor time for each commit, which is 40 to 100 µs for each read if all is put down to those.
The figures below take the lower. The first copy took 25 to 30 s on three cores, which makes about 50 minutes for a billion rows.

Assume three indexes, one row in each commit, and 64 GiB for the copy. A change of a cold row reads its leaf in each index, and the row: four pages.
A changed row is written about 8 times: once by its flush, about 5 times on its way from 32 MB to a full run, and twice for each dead row that a full run sheds. That is a model.

| | 3,000 commits a second | 30,000 |
|---|---|---|
| the copy; with the most dead rows | 1.13; 1.7 TB | the same |
| directories and filters, which should be in memory | 12 GB | the same |
| death marks; page bits; the kernel's page tables | 0.4; 0.07; up to 2.2 GB | the same |
| reads a second, if 5% of changes are cold | 600 | 6,000 |
| … if all are, as with uuid keys and 50 million rows in use | 12,000 | 120,000 |
| cores for those, at 40 µs each | 0.5 | 4.8 |
| writes | 27 MB/s | 270 MB/s |

**At 3,000 a node needs a local NVMe disk, and nothing new.** With uuid keys, "95% cold" helps little: 50 million rows in use lie on 200 GB of pages, until they change and so come together in the small runs.

**At 30,000 it fails if the changes are cold.** One goroutine applies the log, and it makes the system calls for its own reads. At 40 µs each it ends near 25,000 reads, or 6,000 cold changes, a second. Spreading those calls over cores would
move the limit to the disk, which would then write 23 TB a day, on every node.

**Building runs once pays from about 5,000 cold changes a second,** or with more than about ten nodes at 3,000, where their five cores exceed a pair of builders. A node would then get each change with its old row and its dead positions, and read nothing to apply it.
It would still fetch every new run that it reads.

**Queries meet another limit first.** One table of 1 TB is 500 to 1,000 runs. Filters spare a small tenant most of them, at one probe each. The giant tenant has rows in all, so its cold list reads up to 1,000 leaves, and a warm one takes about 0.5 ms.
That is bearable on NVMe, and not on a basic disk. Runs that are cut by the tenant's column, or indexes that span runs, would mend it.
