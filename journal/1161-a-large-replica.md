# A large replica in a browser

With 100,000 rows on a device, a warm start froze the page for 1.4 s and ended later than a cold one. A count made each write take 107 ms, and a list sorted by text took 800 ms.

[lab/browser](../lab/browser/README.md) measures this in Chromium, and checks the answers by SQL. Times are in ms, from a shared machine, where two runs of one build differ by a quarter. "Before" is from an earlier day.

| | before | bound | after | with a million rows |
|---|---|---|---|---|
| first rows, cold | 1,186 | 150 | 48 | 47 |
| first rows, warm | 302 | 150 | **191 to 235** (161 to 203 in an earlier run) | 1,410 |
| warm, until complete | 3,210 | 700 | **748 to 774** (577 to 684) | 6,110 |
| warm, longest task | 1,428 | 50 | under 50 in two starts of three, and **54** | 612 |
| a write until shown, 200 lists open | 0.8 | 1 | 0.7 | 1.1 |
| the same beside a count | 107 | 1 | **1.1** | 1.1 |
| a patch, 2,000 writes pending | 22 | 3 | 2.3 | 3.0 |
| another query sorted by text | 803 | 0.5 | **0.76** | 0.42 |
| another `ilike` | 38 | 2 | **2.3** | 2.0 |
| another project's list | 2.0 | | 2.2 | 11.7, for ten times the project's rows |

The bundle's bound ([1160](1160-what-the-bundle-is-made-of.md)) left about 1,500 bytes for all this, which decided several choices.

## Starting

A row used to be parsed into cells as it was loaded. Now it is its bytes, and a cell is made when a query first compares it. A first load fills a replica that nothing sees, in slices of 16 ms, and is shown once its digest agrees.

The long task was the description of the replica for the node. Its hash kept its state in a closure, where each number is boxed. The rows were sorted by a comparison that divided twice. And all was done again to read the answer. Now fingerprints are made in slices, sorted by counting, and kept until a row changes.

The stored log counted every added row as waste, so a cold load also stored a snapshot of the same rows. Now only replaced rows count.

A node's first patch waits for all the queries of the hello. A device with no rows now leaves its preloads out, and opens them one round trip later. That needed no change to the node.

**What is left.** Loading alone takes 140 ms, of which the digest is 40. That is the speed of `charCodeAt`: only reading the bytes took 40, against 50 with the CRC. Hashing the whole record by offsets, and not its slices, gained nothing in the page. The first rows can come much sooner only if a query's rows can be read and checked without the others, which needs another stored format.
A large patch is still applied in one task: a cold start has one of 205 ms, and of 2,500 with a million rows. Slicing it needs four steps cut at once: decoding, checking, IndexedDB's copy, and the live replica's change.

## Orders

Sort keys were cached up to 2 MB of text, so above 40,000 rows every query made them all again, at 8 µs each. Keeping a key for each row would still cost 800 ms once. Instead **most comparisons make no key**: the first characters that differ decide, unless they are the same letter.

A fully sorted index would freeze the page for n log n comparisons. Ours is a list of runs that are split, as in a quicksort, only where a query reads. The first query of an order scans (47 ms), the second builds (90 ms), and later ones read a few runs. A change finds its run by bisection.

That left `ilike` at 9.9 ms, for the 10,000 rows that it reads to find 50. The guess was that folding the case was dear. **A cache of each row's folded text gained nothing** (9.5 ms): a row costs 1 µs in waits for memory. Keeping a run's texts as one string, and searching that, gave 2.3.

## Pending writes and aggregates

Every patch took back all guesses and replayed them. Now a table remembers the confirmed row beneath each id that a guess touched, and the filters of the queries that mutators ran. A patch that meets none leaves the guesses alone. Any other still replays all, as does a settled write. Replaying only those that depend on each other was not built.

An aggregate scanned its rows twice for each write, with and without the guesses. It now keeps running totals of what pending writes add and remove. With an `exists` in its filter, those are made again from the pending rows.

## The Go client

It had the same cliffs and a worse one: any change dropped the table's indexes, and each affected list sorted the whole table again. Now indexes are kept, and a list is made from its last answer and the changed rows. A write among 100,000 rows went from 119 ms to 0.044, and `BenchmarkPatch`, among 700, from 106 µs to 35.
It still reads the table for a new query, for a list that loses a row, and for an aggregate beside pending writes. It replays all pending writes at each patch, and stores its whole state at each write.
