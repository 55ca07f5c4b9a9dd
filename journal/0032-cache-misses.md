# What a read of the copy costs: cache misses

**Problem.** The first mapped runs (`7a512e1`) took 235 µs for the cold read of 030, against an aim of 100.

**The wrong guess** was 150 ns for a miss, with the fences in the processor's last cache. A loop of dependent random loads,
on this shared virtual machine, says otherwise:

| over | 1 MB | 8 MB | 512 MB | 4 GB |
|---|---|---|---|---|
| 4 KB pages | 26 ns | 208 ns | 333 ns | 607 ns |
| huge pages | 25 ns | 257 ns | 179 ns | 395 ns |

So whatever leaves a core's own cache costs 200 to 400 ns, and a lookup had three such steps: fences, leaf, row. On 25,000 rows,
which nearly fit there, the same read takes 76 µs. The rest is waiting for memory. All figures are from a busy machine.

**Kept.**

- Huge pages, from the start. Runs are written in aligned pieces of 2 MB, and checked under `MADV_HUGEPAGE`; here the kernel
  then mapped practically all of the 5.2 GB with them. We have no figure for the store without them.
- A scan prefetches its next eight rows and its next leaf.
- A get guesses its row's place from where the key lies between two fences, and fetches it together with the leaf. The
  filters of the smaller runs are fetched while the largest is searched (`f7811bd`). The wait for the row left the profile, but
  the gain is within the noise: 222 and 289 µs before, 228 and 216 after.
- A tick walks the searches for 32 skip list changes side by side, before it makes them (`f7811bd`). Those searches had been
  half of a tick. The skip lists went from about 8 to about 4 µs a change.

**Tried and dropped:** telling the reader of 50 keys at once, so that it descends for all of them together (`a0bc63b`).

| | one by one | told first |
|---|---|---|
| cold read | 272; 237; 205 µs | 175; 177; 126 µs |
| busy board | 144; 146; 141 µs | 129; 136; 111 µs |

Real views are like the board: their lookups are related, and many go to small tables. A tenth or so of the store's share did not
seem worth making every operator work in batches. It is the next thing to try if a node's profile is mostly `run.(*index)`.

**Not tried:** a hash table over primary keys. It would save the fences' miss, for 8 bytes a row, and do nothing for scans.
