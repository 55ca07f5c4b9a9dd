# What following the commits costs

**Problem.** A plot of a node against its clients put the cost of no clients at 0.35 cores and 350 MB. So we ran that case:
Tallyboard at scale 1 and 3,000 commits a second, with 200 clients, for five minutes (`267e03c`). The node used **0.20 cores**, of
which the copy took 0.14: ticks 0.11, flushes and merges 0.03. Decoding the log and the scheduler together took under 0.02.
The rest of the 0.35 came from extending a curve as a line: a node's first clients share the fewest views.

The memory was real, 310 MB, and it was growing.

| | before | now | what changed |
|---|---|---|---|
| directories of the runs, 38 bytes for each leaf | 160 MB | 21 MB | all but the marks and the top levels stay in the file |
| the undo of deaths, 12 bytes for each dead entry | grew until a merge | a few seconds' worth | dropped once no snapshot is older |
| filters of the smaller runs | grew with them | 0 | stay in the file |
| the last manifest | 10 MB of heap | 0 | made outside the heap, and freed |

**Method.** We kept that run's first copy and its 930,000 transactions, and replayed them into the store alone, in ticks of 15
transactions at six times the speed. Old and new ran at the same time, on a machine with a load of 40 to 100. Two runs of one
binary differed by 5%. The times are CPU for each of 1.7 million row changes.

| | in ticks | with flushes and merges | outside the page cache, at the end |
|---|---|---|---|
| `af15196` | 10.5; 11.6; 11.2 µs | 15.6; 16.9; 16.4 µs | 254 MB |
| `73e2a79` | 8.0; 9.3 µs | 12.8; 13.9 µs | 71 MB |
| `0daceb3`, beside the third run above | 9.1 µs | 14.7 µs | 44 MB |

So memory fell by five sixths, and **time by only a fifth in ticks, and 10 to 18% in all**.

## A directory that needs no trust

The directory was copied into memory because it has no checksums, and a page of a file can go bad at any time (033). A wrong
fence would make a row seem absent. But the leaf that it leads to has a checksum, now seeded with its number too. If the key
lies within the leaf, the directory was right. If it lies at an edge, about one search in 30, we read the neighbour as well.
A scan ends where a leaf says so, not a fence. Nothing confirms a filter's "no", so each cache line of a filter has a checksum, which
is tested only then. A test spoils each word of a directory in six ways, and no answer may be wrong.

**This moves about 130 MB into the page cache; it does not abolish them.** The gain is that the kernel may drop the parts that
nobody reads, and that what it cannot drop is 5 bytes for 32 entries, not 38.
Opening is quicker, 0.5 to 1.9 s against 1.1 to 2.9.

**It costs reads a little.** These are 030's reads, of keys that exist, at scale 0.2, with old and new side by side:

| | before | now |
|---|---|---|
| cold read; busy board | 103 to 107; 60 to 65 µs | 108 to 111; 66 to 68 µs |
| the same, from files without huge pages | 138 to 141; 75 µs | 137 to 143; 74 µs |
| cold read with nothing in the page cache, not even the directory | 15 ms, 1.0 MB read | 24 to 26 ms, 1.7 MB read |

Ending a short scan by looking at the next three entries, and not by a search, won back 2% for 40 lines, and was not kept. Real openings got quicker even so (241).

## Time

Kept: a tick looks up 32 old rows side by side, and likewise marks their entries in the other indexes. It tries the newest layers
first. The skip lists are in huge pages, and reuse the paths that were walked to warm the cache.

Tried, and within the noise or a wash (not committed; each is a line or two):

- Comparing the first 8 bytes of skip-list keys inline: 8.9 and 8.7 µs, against 9.5 and 8.9.
- Skip lists with half the nodes at each level, not a quarter: 9.6 and 9.0 µs.
- Yielding less often during flushes and merges: 13.8 µs either way, though that machine had no idle thread to wake.
- Merging at a ratio of 2, not 4: 13.1 µs against 13.8, but reads 6 to 8% slower.

What is left is spread out: of 14 µs, the skip lists take 3, finding old rows 2, marking them 2, flushing 1.3 and merging 1.4.
Each is about 1% of a busy node. Marking only the primary entry would save one of them, but make every scan pay for dead rows (031).

## Checkpoints and merges

A node that took a checkpoint stopped reading while it synced each 32 MB. With the sync beside the writing, 5.3 GB over loopback took
53.5 s and not 60.9 (one run each). A source with clients sends 100 MiB a second, so 50.5 s is the least. We did not run it between
busy machines again. A merge of the largest table still needs room for a second copy of it: only cutting runs by key would mend that.
