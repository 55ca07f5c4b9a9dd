# Why a client takes 125 KB, and not 50

**Problem.** The aim gives the slice 667 MB, and it takes 1,570 to 1,730. I counted what is in it, at 2bbeaaa, to see whether any design could close that.

| | how many | MB |
|---|--:|--:|
| rows' bytes, each once for the node | 5.7 million | 257 |
| their headers and rounding, and the index that finds them | | 215 |
| entries of views | 8.9 million | 149 |
| windows | 4.9 million | 122 |
| routes, and their index | 4.5 million | 102 |
| groups' counts, by subtraction | | 85 |
| unused in the arena's slabs | | 40 |
| Go's heap, live: 290,000 views, 299,000 queries, 13,333 sockets | | 268 |
| the collector's room, and the copy's own, by subtraction | | 330 to 490 |

A client has 430 rows that no other on its node has, and 22 views. Sharing cannot help: that is the workload's long tail.

**Options,** all by calculation from that table. None was built.

1. *Pack it tighter:* windows of 20 bytes, headers of 16, smaller structs on the heap. About 15 KB a client, in a dozen places, each less plain than now.
2. *Collect twice as often.* 9 KB, for 5% more of the cores, which is the wrong way round.
3. *Leave the rows' bytes in the copy.* 17 KB. The loop would wait for the disk whenever the copy is larger than memory ([170](0170-a-flat-profile.md)).
4. *Views that sleep:* keep only their routes, count rows by a 64-bit hash, and read a view again when a change hits it, when it closes, and when a record is written.
   The arena would fall to about 350 MB. But closes and records would each read as many views as opens do, and opens are an eighth of the node.

1 to 3 together come to about 85 KB. Only 4 with 1 and 2 comes near the aim, and it would spend a quarter more of the cores, before any view is woken by a change.
Cores come before memory, and a machine of the target uses 5 of its 32 GiB for its 40,000 clients. So the aim is missed by choice.
A workload whose clients hold less, [Plaza](0282-three-more-workloads.md), takes 55 KB.
