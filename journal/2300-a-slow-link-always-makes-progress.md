# A slow link always makes progress

## The problem

A patch is all or nothing, and it was one WebSocket message. Three faults followed from that.

- A browser shows nothing of a message until it is whole, so a long patch looked like a dead node. A notice, `large`, let the client guess a time from 256 kbit/s, and a first patch had no notice. A load of 2.6 MB at 1 Mbit/s took 57 s, four sockets and 8 MB.
- A cut lost the whole patch. Behind a balancer that ends sockets after 30 s, a load of 40 s never ended.
- Every write and small query waited behind the largest query, so in that case no write was ever saved.

## The design

All of it lies below the replica. The client still applies one ordinary patch with one digest, so versions, storage and tabs are untouched. [The protocol](../protocol/README.md#slow-links) has the frames.

1. **Parts.** Any frame over 4 KiB is cut up, so bytes that arrive are signs of life. The client counts them back to the node, because a proxy's buffers can stop the node's write for minutes while the client reads.
2. **Rows ahead.** A large patch's puts come first, in frames that stand alone, and wait unseen in a list. The next hello describes that list by content, so any node leaves those rows out. A row in the list stands only for its bytes: if it has changed, it is never taken. A long row goes in slices.
3. **Loading queries.** Beyond 128 KiB a patch, new queries are left loading. Their rows go ahead under a window that the client's answers move, and a later patch completes the query at the version of that time. The engine only decides when to answer; it makes that patch as ever.

The window is the rate that the answers show, times the least round trip plus half a second, or twice that round trip if this is more. TCP's window would not do, since a patch cannot pass what lies in a proxy's buffer.

## Options that lost

These were reasoned through, and not built.

| option | why not |
|---|---|
| Announce first patches too, or assume a slower link | It still guesses a time, and a cut still loses everything. |
| Resume at a byte offset | The next node, or the same one a second later, makes another patch. |
| Describe whole frames by their hashes, as rsync does | The hello would be 100 times shorter. But one changed row spoils a frame: with 1% of the rows changing in a socket's life, 45% of the frames are lost. It also needs the same order of rows on every node, for any mix of queries. |
| Put a loading query's rows in the replica as they come | The app would see half a list, and a large change of complete queries would still need the list. |
| Count waiting rows in the replica's own `content` | It would rule out a resume by keys, and rows could not wait beyond the first patch. |
| Call a complete query loading when much of it changes | Writes would pass that change too, but the device would lose rows that it shows. |

## Numbers

Links were shaped by the kernel, at the same rate both ways, with a queue of half a second. The client was the TypeScript one in Node. Each figure is one run, on a busy machine, with a first window of 64 KiB.
"Link" is the time of the bytes of the load that was not cut. The write was made 15 s into the load.

| kbit/s | rows, and bytes each on the wire | link | not cut | cut every 30 s | bytes down, cut | bytes up, cut | a write takes |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1,000 | 24,000 of 208 | 39.9 s | 43.2 s | 44.7 s | 1.01 × | 106 KB | 0.6 s |
| 400 | 14,400 of 209 | 60.1 s | 63.9 s | 66.8 s | 1.01 × | 122 KB | 1.0 s |
| 50 | 2,400 of 210 | 80.5 s | 85.0 s | 95.3 s | 1.07 × | 32 KB | 5.5 s |
| 400 | 48,000 of 41 | 39.6 s | 42.6 s | 47.6 s | 1.00 × | 198 KB | 1.3 s |
| 128 | 48,000 of 10 | 30.5 s | 33.4 s | **49.9 s** | 1.01 × | 254 KB | 2.7 s |

[2602](2602-short-rows-early-writes-and-silence.md) has since ended the miss below, and the cost on loopback.

The aim was 1.2 times the link's time. **Rows of under about 40 bytes miss it** on a link whose way up is as slow as its way down, since the hello takes 5.7 bytes for each row that waits.
A socket that cannot carry that hello in its life makes no progress: at 128 kbit/s and 30 s, that is about 80,000 rows.

A write that was made before the first patch took 12 to 15 s at 50 kbit/s, behind the first window. That window is now 32 KiB.

## What it costs

An ordinary patch takes one more lock on the node, and allocates nothing. A large new query is diffed twice, and its client handles each row once more.
On loopback, where no link hides that, 12 MB of rows took 0.9 to 1.2 s in place of 0.5 to 0.6 s, and 320 KB took 35 to 60 ms either way. Decompressing several frames at once gained nothing, and was dropped.

## Two faults that the full suite found

**Whether a query loaded depended on hidden rows.** Its size was the sum of its two parts, which counts twice a row that both have, and the split depends on rows that the user may not read. The twins test found it (`twins-927.json`). The size now counts each row once. The sample that decides for a returning client had the same fault ([2601](2601-nothing-shows-how-a-query-is-split.md)).

**A node took up to 323 MiB where 256 are allowed** (`TestANodeWithLargeReplicasStaysNearItsBudget`). A heap profile showed 49 MB of patch buffers: a step kept its patch's buffer through the pauses of the second diff. It now gives that back first, and the node took 223 to 238 MiB in 12 runs. A load's rows also wait outside the heap, and are not copied again for each frame, but those two changes alone did not bring the node within the limit.
