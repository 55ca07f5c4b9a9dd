# Opening views: a filter that paid, and prefetches that did not

**Probes that find nothing.** Most of what an `exists` asks of a table of links is absent, and a table's largest run had no filter,
so each such probe touched a directory, a leaf and a guessed row. A primary key of several columns now has a filter in every run
(`73e2a79`). It is in the file, and with the directories' new layout the copy grew from 5.21 to 5.30 GB. We did not time it by itself.

**Telling the reader ahead,** for the second time (032). A window knows how many more rows it needs, so it can take 16 of them
early, at no cost in reads, and tell the reader where each child's seek will start. We opened the views of 4,000 clients at
scale 1, on one goroutine, with the builds side by side on a busy machine. The first attempt gained nothing at all: 5.70 and 4.68 s,
against 5.75 and 4.59.

The time had moved into the prefetch instructions. **We had assumed that a prefetch costs nothing.** Over a mapped file of some
gigabytes, in huge pages, with about 75 ns of arithmetic before each prefetch and each use:

| extra time for each place | 1 cache line | 8 lines |
|---|---|---|
| read when needed | 396 ns | 484 ns |
| 16 prefetched, with the arithmetic between them | 264 ns | 227 ns |
| 16 prefetched one straight after another | 113 ns | 165 ns |

It seems that a prefetch stays in the processor's window until its page has been looked up, which is slow in a virtual machine, so only
those within a few hundred instructions of each other overlap. The copy now works out a batch of addresses first, and fetches them
in a tight loop (`mapped.Fetch`). A scan fetches twelve rows at once, and no longer one at each step.

| | opening, s |
|---|---|
| before | 4.75; 5.01 |
| tight prefetches | 4.55; 4.71 |
| and telling the reader ahead (`8585958`) | 4.47; 4.64 |

**Choice.** The tight prefetches, for 5%. Telling ahead gained a fifteenth to a tenth on lists with cold children, lost as much where
the children are in the cache, and 2% in all; `84dc17a` removes it. The copy is now about half of an opening.
