# A large replica on a device

## The problem

With 100,000 rows, a native app should have its first rows in 150 ms, a write in 2 ms, and a new query of a known shape in 2 ms.
Through the Dart and Kotlin packages, the first core took 270 to 350 ms for its first rows, and 22 to 26 ms for a query, which read its whole table.
And to judge whether an answer is complete, a write copied each table that it touched.

`BenchmarkDevice` in `native/test` times the C interface against a real node. It had nine cores of a busy machine, and one build's first rows varied from 79 to 98 ms between runs.

## Queries and writes

- **A sorted index for each shape:** the columns that the query fixes, and then its order. A list reads from its cursor to its limit, once for each value of an `in`. Hash groups that are sorted on first use would be cheaper to build, but a new value with 20,000 rows would then miss the bound.
- **The rows without pending writes are a view,** which shares the tables and indexes, and has only the rows that those writes changed.
- **A change is merged into the last answer** by binary search. A plain count looks only at the pending rows.

A query takes 0.05 to 0.5 ms. A write under four queries takes 1.0 to 1.2 ms, with a p99 of 1.9 to 2.3, so the tail misses the bound. These three were measured only together.
Most of a write's time goes to judging completeness, which lists the query again with and without the pending writes. SQLite takes under a tenth.
The view was first made anew at each write, which took 1.5 ms with 3,000 pending. Extended in place, it takes 0.6 to 0.9 ms with up to 9,900.

With the tag `invariants`, every list is also read through an index, whatever its size, and the two are compared. So the whole simulation tests the indexes. That cost `TestRandomCases` nothing: 60 s of CPU either way.

## The start

| change | `levada_open` | with the first rows |
|---|---|---|
| A call and a copy for each row | 123 to 134 ms | 181 to 203 ms |
| SQLite joins 256 rows, and the replica keeps those bytes | 105 ms | 175 ms |
| Reading runs ahead on another core; the index is sorted in four parts | 45 to 58 ms | 79 to 102 ms |

On one core it still takes 177 ms, which is a miss. The profile is mostly page faults and cache misses.

A launch that connects at once was worse: 167 ms, and then a call that stalled for 120 ms. The hello and the first patch hashed all rows three times, and sorted them.
Two passes without a sort give 139 to 152 ms, and a stall of 58. Storing the tracker lets a launch resume by keys: 105 ms, no stall over 0.5 ms, and no upload of 425 KB. That needs the node's record, which it writes 5 to 10 s after a large change.

## Clients without storage

They get no sorted index, since an HTTP request reads its replica once. With 700 rows and 20 queries, three alternating runs gave:

| | before | after |
|---|---|---|
| A patch | 34 to 37 µs, 11.6 KB allocated | 19 to 26 µs, 5.6 KB |
| Describing the replica for a hello | 197 to 227 µs | 91 to 99 µs |
| Memory | 185.0 KB | 185.4 KB |
| Starting, with a first patch, on one core | 6.4 to 7.6 ms | 7.1 to 7.6 ms |

The last row is within the noise of that machine.

## What stands in the way

- **Each patch replays the whole queue.** 3,000 writes drain in 2.2 s, and 9,900 in 12.5 to 14.6 s. A call waits for the step that is running.
- **The first query of a shape sorts its table:** 25 to 95 ms, the most for text. A filter that no index serves reads until the list is full. A sum with pending writes reads all its matching rows.
- **Everything is in memory:** 50 MB at the start, 120 MB in use, 70 MB after a pause, which collects garbage. Start and memory grow with the rows. To end that, the indexes must be in SQLite, and rows be read on demand.
- **Size.** The library has 12.7 MB on x86-64. One that only calls `http.Get` has 6.5 MB, and SQLite is 2.0. Only a core in another language, on the system's own SQLite and WebSockets, would be far smaller.
