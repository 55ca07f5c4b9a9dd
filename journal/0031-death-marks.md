# Death marks, and no tombstones

**Problem.** Writes go to what people are looking at. Tallyboard deletes 250 issues a second from the tops of boards, and
moves five times as many to new places in three indexes. In the largest project that is 17,000 deletes an hour, at the very
start of the ranges that are scanned most. With tombstones, every scan walks over each of them and over the entry that it
hides, until a merge reaches the oldest level. Pebble's busy board went from about 1.1 ms to 3.7 ms after five minutes' worth of
changes (030); we did not separate tombstones from its other backlog.

**Options,** weighed on paper. Only the last was built (`7a512e1`).

1. Tombstones in every index. Simplest, and has the cost above.
2. A test, for each entry, of whether newer data has its row's key. That is a cache miss or more for each dead entry.
3. Bitmaps of dead entries, copied on write for each tick, under a copied-on-write tree of recent rows. Snapshots are
   trivial. But we reckoned 8 KB of garbage for each change, in a process whose heap is large and costly to mark.
4. Bitmaps changed in place, with a short chain of undo for each word.

**Choice.** 4. A tick must read a row's old value anyway, so it knows where the row lies, and marks its entry dead in each
index. Then a key is alive in at most one place. Runs have no order, any of them can be merged, and a get can try the
largest first. A leaf has 32 entries and one word of marks, so a scan passes a dead leaf without reading it. A snapshot is a
tick's number: a reader that finds marks takes back those made after its tick, which are rarely more than a few.

Recent rows are in skip lists, in an arena that the collector never sees, stamped with the ticks of their birth and death.
Once no snapshot can see a dead one it is unlinked, or a counter that changes in every tick would leave thousands behind.
Every 20 s or 32 MB they become one small run for each table, and a manifest names the runs and holds their marks.

A run is merged with the smaller ones when they reach a quarter of its size, or when a third of it is dead. A merge sorts
nothing: it interleaves each index, and shifts the pointers. Rows that die meanwhile are marked in the new run before it
is put in place. One large merge runs at a time, on about a third of a core; the largest table's takes 43 to 53 s.

**Does it last?** One copy, already 4 million changes old, took three times 18 million more, flat out (`f7811bd`, busy machine).

| after about | CPU for a change | busy board, median | cold read, median (rows found) |
|---|---|---|---|
| a fresh load | | 93 to 110 µs | 170 to 203 µs (210) |
| 1 hour's changes | 19.4 µs | 151 µs | 268 µs (197) |
| 2 hours' | 20.0 µs | 143 µs | 250 µs (188) |
| 3 hours' | 19.1 µs | 107 µs | 188 µs (180) |

The first two were read while merges were still catching up, the third after the largest tables had been merged.

**A stall that this found.** The third hour had one tick of 388 ms. A forced merge of the largest table, with a new arena
every 50 ms, showed one of 781 ms just after it ended. The `unix` package's `Mmap` and `Munmap` share a lock, and unmapping a
deleted 2.8 GB file holds it while the kernel frees the file. We had moved unmapping to the background, but a tick that
needed an arena still waited for it. With `MmapPtr` (`2a5d404`) the same experiment showed no such tick.
