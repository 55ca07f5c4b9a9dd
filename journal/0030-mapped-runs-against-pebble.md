# The copy: mapped runs, against Pebble

**Problem.** Opening views is a node's main cost, and it may spend 0.3 ms on each. A typical open reads a top-50 list and
looks up 150 further keys. Measured before any code, that took 1.7 ms in Pebble, 1.3 ms in SQLite and 0.6 ms in bbolt.
We aimed at 100 µs for that read, and at 15 µs for a row change with its share of the background work.

**Options.**

1. **Pebble** (last at `6af4a2b`), with 4 KB blocks, Bloom filters, a 4 GB cache and a first copy by ingested tables.
   Secondary entries hold the primary key. We did not add covering indexes or a cache of rows: the first helps only 50 of
   the 200 rows, and the second does nothing for the long tail of keys that nobody read lately.
2. **Mapped runs** (`7a512e1`, measured at `f7811bd`): uncompressed files that never change, read in place, in which every
   index entry points straight at its row. 031 has the design.
3. **LMDB** was not run. It would cost a cgo call for each step of a cursor, and a second search for each row of a
   secondary index. It has no checksums, and its mode without fsync can corrupt the file in a power cut.

**Method.** `examples/tallyboard/storebench` makes 50 million rows shaped like Tallyboard's, and its mix of writes:

```
storebench -dir D load; storebench -dir D -seconds 20 read read write
storebench -dir D -seconds 16 -changes 1500000 age read checkpoint
```

Three alternating rounds, pinned to three cores. Each round drew new rows from the same distribution. The machine was
shared and very busy (load 24 to 80 on 32 cores), so trust CPU time more than wall time, and neither within 30%.
A *cold read* is a top-50 scan, 100 gets and 50 short scans, on unrelated uniform keys. A *busy board* is a top-50 list with
its own people and labels, in a project drawn as the writes draw it. Reads are those of the second `read` step.

| | Pebble | mapped runs |
|---|---|---|
| cold read, CPU | 2,570; 2,411; 2,014 µs | 182; 205; 178 µs |
| busy board, CPU | 1,151; 1,255; 1,007 µs | 97; 114; 97 µs |
| allocations in a read | 574 | 1, the reader |
| a row change, paced for 5,000 a second, CPU | 30; 33; 28 µs | 24; 23; 23 µs |
| a tick of 25 changes, p99 | 1.0; 1.1; 4.6 ms | 1.5; 1.4; 1.2 ms |
| a row change, 1.5 million flat out (one run) | 44 µs | 17 µs |
| cold read and busy board just after those, median | 8,229 and 3,685 µs | 179 and 106 µs |
| first copy, with making up the rows | 90; 98; 179 s | 72; 75; 87 s |
| … its peak memory, without the page cache | 0.8 GB | 0.8 to 0.9 GB |
| disk | 4.33 GB | 5.22 GB |
| memory while reading, without the page cache | 2.6 GB and growing | 0.18 GB |
| opening, with the files cached | under 0.1 s | 0.5 to 1.5 s |
| a checkpoint, written and restored (one run) | 155 s | 17 s |

To be fair to Pebble: its cache was still filling, and after a minute of reads on a quieter machine it reached 1,358 and
795 µs. Its paced runs got only 2,700 to 4,100 changes a second, as the generator reads from the store between ticks; and
20 s is too short to hold its share of compaction. Its checkpoint streamed keys, where copying its files would be far quicker.

**Choice.** Mapped runs: 7 to 13 times cheaper to read, and somewhat cheaper to write. Pebble is out of the tree.

**Both aims were missed.** The cold read takes about 190 µs, not 100, and a change about 20 µs, not 15. Both are inside the
node's budget (300 and 40 µs). 032 says where the time goes.

**What it costs elsewhere.**

- **Disk.** A fifth more at rest. Under writes there are dead rows too, and a merge of the largest table needs room for a
  second copy of it. Over 54 million changes (three hours' worth, and the data grows) the folder stood at 6.3 to 7.4 GB,
  and peaked at 9.6 GB. That is more than the 6 GB that we wanted, and three nodes on a 24 GB disk cannot all do that merge at
  once. A merge is put off, or given up, when the disk is nearly full; reads then slow down gradually. A database that is
  one table needs twice its size.
- **Memory.** The speed assumes that the files are in the page cache. Each dead index entry takes 12 bytes until its run is
  merged or reopened. After an hour's changes the benchmark, generator included, held 0.8 to 1.0 GB outside the page cache.
- **Start-up.** Every byte is checked at open: 4.6 and 5.8 s from the disk. It grows with the data.
- **Data larger than memory.** Still right, at up to one disk read for each row: 37 ms for a cold read with nothing cached (033).
- **Recovery.** There is no write-ahead log. A crash goes back up to 20 s, plus any unfinished transaction, and the change
  log replays that. Pebble lost less, but could reopen inside a large transaction, which cost the whole copy.
- **Code.** A storage engine of our own, with the duty to test it (033).
