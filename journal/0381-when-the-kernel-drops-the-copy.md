# When the kernel drops the copy

**Problem.** The copy is mapped, and every figure of ours has it in memory. But the kernel may drop it at any time: for a backup, or a neighbour's bad minute.
[033](0033-trusting-mapped-files.md) had timed single reads without a cache, never a node under load. So I paged out all 5 GB of a running node's copy, once, with plenty of memory free.

The node fell 10 to 17 s behind, and in two runs of three was still there when the run ended, 45 s later. A tick changes a row in about ten dependent reads, and each now
waited for the disk, one after the other. Falling behind made ticks larger, but no cheaper. And the advice that keeps a fault to one page, which is right when memory is short, kept the cache from filling again.

**Two remedies.**

- *Overlap the reads.* A tick already takes 32 searches through each step together, to overlap their cache misses ([241](0241-prefetches-that-did-not-overlap.md)). For a file that is not in memory,
  the same spans now go to `MADV_WILLNEED` first. That is a dozen lines, and also serves a copy that never fits.
- *Read the copy back,* in order, if the machine or its container has room for it.

Tallyboard at scale 1, with 5,000 clients and 1,500 commits a second. All of it ran on four cores of a very busy machine, with a shared disk, so only large differences mean anything.
The copy goes 15 s into the measured minute. The first three rows took turns; none was compared with SQL.

| | commit p99 of the minute, s | updates that came too late for their client | the copy is back after |
|---|---|---|---|
| neither | over 60, 8.6, over 60 | 3,204; 272; 3,613 | half of it, in 35 s |
| overlapped reads | 2.2, 0.8, 2.2 | 0 | likewise |
| and reading back at once, in huge pages (d811555) | 3.1, 5.5, 4.3 | 0; 12; 0 | 10 s, and twice not within the run |
| … in small pages | 4.6 | 0 | 20 s |
| … after a wait of 10 s (kept) | 2.8, 2.7, 2.4 | 0 | 15 to 20 s |

**Overlapping is nearly all of the gain.** With half of the copy still on the disk, a second's p99 was back at 20 to 100 ms.

**Reading back first made it worse,** twice over. It took the disk from the pages that were needed at once. And once faults have left small pages all over a file, the kernel
cannot use huge ones there, and probably fell back to reading page by page. Now it waits, and asks for 1 MB at a time. These runs do not show it to be better than overlapping alone within the minute.
It stays for the hour after, in which any view of a quiet project would otherwise wait for the disk.

Three nodes on one machine may each see room for their own copy, and not have it for all. So the wait doubles with each try, up to an hour.

**Left.** First loads took 4 to 9 s at p99 in that minute: a view is still opened one read at a time. A copy that really is larger than memory has not been run under load.
