# 696. What a node spends outside the engine

**The problem.** With the rebuilt engine, a node took 1.45 cores for 13,333 Tallyboard clients, where `18a7216` took 0.9. Had the sockets, the log or the write path grown too, and what could they give back?

**They had not grown.** These are CPU profiles of 60 s on one idle VM, at scale 0.3 and without TLS. The newer has the hold of [695](0695-holding-busy-clients.md). Neither report is kept.

| seconds of processor time | `18a7216` | `6e498e1` |
|---|--:|--:|
| writing frames | 18.7 | 16.6 |
| accepting sockets, and handling hellos and messages | 5.1 | 5.2 |
| reading the log, and applying it to the copy | 2.2 | 1.8 |
| writes | 1.0 | 1.1 |
| storing records | 0.8 | 0.7 |
| all else: the engine, the collector and the runtime | 22.8 | 39.0 |

Memory is the same story. In runs with TLS on a busy machine, 1,930 of 1,970 MB of anonymous memory were Go's heap, and the gateway and TLS had about 60 MB of 810 that were live.

## What was changed

| | commit | before | after |
|---|---|---|---|
| A sender prefetches the TLS state of a whole batch of sockets, which lies in six objects that no cache still has. | `4b95e05` | our part of a write was 20% of the kernel's | 15% |
| TLS borrows a pooled buffer to read a message, and the schema in a welcome passes by the JSON encoder. | `4b95e05`, `413ffff` | about 2% of Tallyboard's garbage | not measured apart |
| Frames of up to 4 MiB are pooled, where the limit was 256 KiB. Compressed chunks are cached in two buffers that are used again. | `48955af` | 8 of the 19 GB that a Longview run allocated | 0.1 GB |
| DEFLATE runs at level 1, and not 2. | `48955af` | 2.4 to 2.9 ms for a first load of 385 KB, and 45.7% of its size | 2.3 to 2.5 ms, and 46.6% |

The first and the last row are from a busy machine. Together these are worth about 2% of a Tallyboard node.

## What was left, and why

| | share of the node | |
|---|--:|---|
| The `sendto` call | 20 to 25% | It takes 12 to 18 µs, spread over all of TCP. Only fewer frames make it less. |
| Heartbeats, among those | about 10% | See below. |
| TLS handshakes | 4% | The key exchange is two fifths of that, and half of it is the post-quantum part, which we keep. Resuming a session skips only the signature, a tenth with a P-256 key. |
| Applying 3,000 commits a second to the copy | 0.05 cores | It is already done in batches. |
| Go's scheduler and its monitor | 3 to 10% | Doing small work in rounds saved next to nothing ([695](0695-holding-busy-clients.md)). |
| Compression, on Longview | 11% | Leaving it out for near clients would flatter the lab, and fail behind a proxy. |

**Heartbeats are 44% of the frames** of [the full target](runs/target-steady.json): 9,400 a second for each node, where one every 3 s would be at most 4,400. The difference buys the promise that an active client leaves a silent node after 2 s.
We worked out two ways to send fewer, and built neither. Each would save about 2,500 frames a second, or 4% of a node.

- *A quick heartbeat every 1.8 s, in place of 1.4.* That leaves a frame 200 ms to be late. Any longer stall would have hundreds of clients dial a spare socket, and each handshake costs as much as 30 heartbeats.
- *A client that counts as idle after its first heartbeat.* Most clients would then take 4.8 s to leave a dead node, which weakens the promise.

## A failure that we saw and did not mend

In [one run](runs/starved-late-drops.json), other programs left a node with 13,333 clients 0.55 of a core, and commits waited for half a minute. The checker failed it for 27 closed queries that were dropped too late:
those that we looked at after 35 to 37 s, where the grace period is 30 and the checker allows 5 more. A node that uses over a third of a core counts as at work, and so goes on sending heartbeats while it owes a drop ([300](0300-a-beat-must-mean-something.md)).
Promise 12 lets such a node be late by as long as the patch waits for a core, but the checker does not. The checker found no wrong row.
