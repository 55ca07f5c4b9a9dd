# 1260. A preview of a large replica

After [1161](1161-a-large-replica.md), six of the browser's ten bounds were missed. A warm start also showed nothing until it had read every row, which took 1.4 s for a million.

Times are in ms, for 100,000 rows. They are from free cores of a very busy machine, on which the old code was slower than in 1161. Two runs of one build differ by a fifth.

| | before | after | bound |
|---|---|---|---|
| first rows, warm | 210 to 247 | 25 to 47, and 30 with a million | 150 |
| warm, until complete | 1,100 to 1,240 (748 to 774 in 1161) | 620 to **762** | 700 |
| warm, longest task | 60 to 118 | under 50 | 50 |
| a write beside a count and 200 lists | 1.1 to 1.3 | 0.7 | 1 |
| a patch with 2,000 writes pending, in turn on busy cores | 2.6 to 3.6 | 2.9 to **3.3** | 3 |
| another sorted query | 0.78 to 0.98 | **0.52 to 0.77** | 0.5 |
| another `ilike` | 2.5 to 2.6 | 1.9 to 2.0 | 2 |

The node took about 200 ms longer in those three old starts, so the client's own gain in "complete" is about 250.

## The first rows

Opening storage took 20, reading it 35, hashing and indexing the rows 130, and the first query 25. No tuning of those would leave room, and three of them grow.

So the leader also stores the rows of its first few open queries, and a start shows those first. They are a subset of one version, as any partial answer is.

- **A preview must be of the stored version.** The state holds its checksum plus the commit's number. A commit that leaves its rows alone adds one. Any other commit invalidates it by doing nothing, and so does a tab of 0.1.0, which was tried.
- **It is the log's last record.** So whatever deletes the rows deletes it too, and no format changes.
- **A device with queued writes shows none,** since those may have read any row.

| option | result |
|---|---|
| Store it with each commit that changes its rows (`aeba4e5a`) | Always valid, but such a patch took 3.3 to 3.4. |
| Let it lapse, and store it a second later (kept) | 2.8 to 3.2. A page that closes within that second starts slowly. |
| Store it seldom, and replay the later log on it (not built) | Those changes cannot be checked without the other rows. |
| A faster checksum for the whole record (not built) | It could save 30, and the rest would still grow. |

## Until complete

The session's copy of the rows took longer than the replica itself: 130 for a map of keys, 110 for fingerprints, and one task of 50 to 60 to encode those, or 1,000 for a million.
Encoding now comes in slices. A hello needs no keys, so the map is made during the node's 200 ms, which took 130 off the way.
A first version yielded for each row through three generators, and gained nothing. A step is now 256 rows.

`text.charCodeAt` was five times slower in a function that had met many of V8's inner forms of a string. All bytes are now read through one function that avoids the lookup. This page showed no gain from that alone.

## Queries and writes

A write asked each of 200 lists to update itself. A list whose equality the changed rows fail is now passed over, which gave the whole gain. A new list from an ordered index reads 4 spare rows, and not 50. A local query makes no commit and no text for a node, which gave a tenth.

The sorted query stays over its bound. It spends 0.06 on its key, 0.11 on its plan, 0.2 on 55 rows, up to 0.17 on values, and the rest in the builder and a timer. The guess was that the last sort was dear, but removing it gained about 0.03. The likelier cause is that all this code has run only a few times.

## The bytes

All this added about 1,050 gzipped bytes, with 11 to spare. Simpler code and one shorter message paid about 250. The build paid the rest: 250 by inlining callbacks and regrouping declarations, a few dozen by names, and nearly 500 by the order of modules.
[1160](1160-what-the-bundle-is-made-of.md) held that imports cannot give such an order. An entry that first names every module can give any in which a module follows its imports. A greedy search beat annealing by 100.

## What is left

A million rows still cost a warm start one task of about 200, in which the browser decodes the stored records. Only smaller records would end that.
A large patch is still decoded, checked, stored and applied in four tasks, so a cold start has one of 215 to 467, and of 2,340 with a million.
