# ST9. Dropping an old partition held "oldest first" lists for 7 to 15 s

**Found by.** An independent tester of a node's storage.

**How it showed.** Sixty users each listed the 20 oldest events. After a partition of 2 million rows was dropped, the next commit reached them 7 to 15 s late.

**Cause.** Pruned rows stay in their runs until a merge. Each view that was hydrated read and tested all of them, and did so without its turn at the disk.

**Fix** (internal/store/run/prune.go). An index remembers which entries were tested, and which are pruned. Scans, counts and searches share that, and a scan passes over a pruned leaf without reading it. Rows are read in the reader's turn.
The commit came after 373 ms in one run of the same case.

**Test.** `TestOnlyTheFirstScanReadsPrunedRows`.

**Cost.** Two bits for each entry of a pruned run's index, until its merge. The first scan of each index still reads the rows that it passes.
