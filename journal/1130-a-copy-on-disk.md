# A copy on disk

**Problem.** With 7.5 GB on a machine of 4 GiB and a disk of 3,000 operations a second, a commit took 36 s at p99. The code gave the reasons.
A missing page was a fault, which keeps one of Go's processors and the worker on it, so one cold query stopped a node of one core. A merge read through the kernel's cache, and evicted the working set.
And three things grew with the copy: a restart checksummed all of it, the largest merge rewrote a whole table, and every flush wrote all the death marks.

All figures here are from a busy, shared machine, whose disk answers in about 0.1 ms and may be cached by its host. They say nothing of a slow disk.

## Mapped pages, or an own cache

`BenchmarkPage` reads a byte of a random page in 512 MB, with memory for an eighth. Its own cache is the cheapest possible: one lock, a map, direct reads, and no pins. One run.

| | a hit | any page: the wait | … processor time |
|---|---|---|---|
| the mapping, with a bit for each page and a clock (kept) | 22 ns | 120 µs | 144 µs |
| an own cache with direct reads | 52 ns | 161 µs | 68 µs |

So the own cache wins misses by half, in processor time. But a lookup touches five pages or more, so it would add about 150 ns to one of 450, also in a copy that fits, where the mapping tests only one flag.
Rows would also need pins, and copying where they cross a page. At 10,000 misses a second the mapping's loss would be 0.75 cores by this table; the whole node below uses less than that, since its reads come in batches. Compression was not tried.

## The design

- **The bits say only "in memory".** I had meant them to say "checked" too. But rows, leaves and filters' lines were already checked at each read, which is stricter. So no answer depends on a bit, and the clock needs no lock against readers.
- **A restart reads each file's end.** The footer has the checksum of the body, from which that of the whole file can be continued. The upper levels of each index moved into the file.
  Without the whole checksum, a stale block of an earlier run at the same offset would have passed, so each file now salts its checksums. A side file gets its name only when it is whole.
  A copy that fits is still read and checked in the background.
- **A miss leaves its worker.** The task is a coroutine, so another goroutine finishes its slice. Queueing it again after each read would have cost two turns of the lock for each miss.
  The wait is `MADV_POPULATE_READ`, entered as a blocking call, since Go may take 10 ms to notice an ordinary one.
- **Reads go together.** A tick takes 256 keys through filters, nodes, leaves and rows, with one wait for each step. A scan asks all runs for their first leaves at once, and then for as many rows as it has already given.
- **Turns.** Ticks are never held back. Repairs and new queries may each have 24 requests in the disk's queue. Merges and flushes wait up to 10 ms for a gap, write 2 MB at a time, and drop what they have passed.
- **Runs have at most 2 GiB,** and one of over half that is rewritten only when a third of it is dead. Each has its own indexes, so each costs a scan a seek. That is why the bound is not smaller. Each index knows the heads of its first and last keys, so a lookup skips other ranges.
- **Death marks** are appended from the undo log to the manifest, and from there to a file for each run.

## Figures

**A copy of 10.2 GB with a budget of 1,237 MB,** on three cores, at 3,000 commits a second: `lab/ceilings paged -rows 9000000 -rates 3000,3000 -seconds 30`. One run, of four steps in turn.
The commit's wait is that of a bystander's row in the same log. A cold query includes its connecting.

| | commit p99, ms | cold query p99, ms | read, MB | in the kernel's cache, MB | cores |
|---|---|---|---|---|---|
| commits alone | 22; 26 | | 858; 682 | 1,331; 1,119 | 0.39; 0.51 |
| and 50 cold queries a second | 32; 33 | 64; 47 | 1,465; 1,281 | 1,402; 1,281 | 0.87; 0.68 |

So the kernel kept up to 13% more than the budget. Answers matched SQL, also after a kill under load. With nothing cached, that restart was ready in 3.8 s. It had read 1.1 GB by then, since it replays the log and fills half its budget meanwhile.

In the first run, cold queries took 87 s at p99. One user was making all the giant tenant's 17 connections a second, and so probably met a user's limits. With many users in that tenant, and no change to the node, the wait went.

**A copy that fits,** by the store's benchmarks, as the best of 14 alternating runs, in ns. Another series differed by up to a third.
Both had the fresh board slower, so I took 144 samples of it: the best were 20,300 and 20,600, and both medians 33,200. Saving a call in the lookup gained nothing.

| | a tick | a board, fresh; changed | get; of nothing | 25; 500 children | 5,000 by key |
|---|---|---|---|---|---|
| before | 148,000 | 20,700; 30,500 | 337; 83 | 3,350; 40,300 | 232,000 |
| after | 155,000 | 23,900; 31,400 | 369; 88 | 3,080; 37,700 | 235,000 |

On twelve cores the same reads were at first 1.3 to 2 times slower. The likely cause is that a first copy there cuts a table into up to eight runs, which are merged only afterwards. The figures above are from one core, and so from one run.
The parts of the design were not measured one by one.

## Left

- The ledger is always in memory, and is read whole at a restart, because the hub reads it under its lock.
- A restart reads all saved death marks: up to 0.3 bytes for each entry of an index.
- Joins read one parent at a time. Only scans and ticks ask for pages together.
- The budget does not cover a first copy's sorting, or sending a copy to a peer.
- The test of a power cut puts noise in all that the manifest does not vouch for. It cannot show a missing `fsync`.
