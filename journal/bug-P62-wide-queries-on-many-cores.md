# P62. On many cores, one user's wide queries take more memory than its bound

**Open.** It is what is left of S5.

**How it showed.** In [the black-box check](800-runs-of-the-black-box-check.md), at seed 271020, one hello with 300 queries of 40,000 rows each took a node 1,115 MiB over its size at the start.
One user may have 512 MiB, and the check allows twice that for Go's collector. Honest users were not held up: their p99 was 29 ms.

**Cause.** We have not traced it. It seems to go with the node's cores. On 32, that attack took 1,044 to 1,514 MiB in seven runs, and 516 in one. On eight, it took 437 to 643 in three. Earlier passes had six or eight, and so missed it.
We suspect what queries hold while they are computed on many cores at once, before it is counted against their user.

**Test.** lab/known/p62.mjs. It may not show the bug on a small machine.
