# Trusting mapped files

**Problem.** A mapped file gives no errors. A flipped bit is just a different row, a file cut short is a SIGBUS, and a page
that was checked once may be evicted and read again from a disk that has gone bad since.

**Options.** Check whole files at open; check each block when it is first touched; or check on every read. The first two
trust a page for ever after one look.

**Choice.** The first and the last. Opening checks everything, so a damaged node knows before it serves, and that warms the
page cache too. Then each row and each leaf carries a CRC-32C, seeded with its place, which is checked whenever it is read.
That is 4 bytes a row, and about 7% of a read's profile, some of it misses that the caller would have had anyway. It also
means that the store touches every byte before it lends it, under a guard that turns a fault into an error. Any damage
stops the copy's ticks, saves and checkpoints, and the follower replaces it.

One gap is the price of lending rows in place: the moments between the check and the caller's use. If the file is cut short
just then, the process dies; if its cached page is overwritten just then, the caller sees it.

A row that a caller keeps past its reader would go bad only after a merge, which few tests reach. So the store that tests
use lends copies, and zeroes them when the reader closes.

**When the copy does not fit.** We had left read-ahead to the kernel, expecting it to give up on random faults. With the files
dropped from the page cache before each cold read (`storebench uncached`), on a disk set to read 8 MB ahead:

| | a cold read | from the disk |
|---|---|---|
| the kernel's default | 988 ms | 1,066 MB |
| `MADV_RANDOM` | 37 ms | 1 MB |

But as we understand Linux, that advice also stops it from counting use in a page's favour, which would hurt a copy that does
fit and shares its machine. So once a second each run samples how much of it is cached, and takes the advice only while some
is missing (`9acce77`). A merge of such a run reads ahead by itself. This was measured by evicting files, not under real
shortage of memory.

**How it was tested.**

- Random histories against a model, with random sizes for flushes and merges, old snapshots, readers beside the ticks,
  restarts and checkpoints: 600 seeds, and 24 under the race detector.
- 1,500 kills at random points of loading, applying, saving and restoring. The copy always reopened at a whole version, no
  older than its last `Sync`; or empty, if it was being replaced.
- Flipped bits, cuts and deletions of every file, closed and open; cut and flipped checkpoints; writes refused by a limit on
  file size; 45 s of fuzzing each for runs and checkpoints.
- Twelve bugs planted by hand, such as a skipped checksum, or a manifest written inside a transaction. The tests caught all.

One test failed, and rightly: closing could leave a finished merge's file that no manifest named. Closing now removes it.
A power cut has not been tested; the order of the fsyncs rests on reasoning.
