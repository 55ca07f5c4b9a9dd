# 554. Compressing large patches

**The problem.** A first load is 32 KB on Tallyboard, and 387 KB on Longview. A new TCP connection carries 14 KB in its first round trip and twice as much in each further one, so a large load waits for several.
But compressing for each client is work for each client, which this design exists to avoid.

## What to compress

I recorded the first patches of three workloads, and compressed them in one process with `klauspost/compress`. Each cell has the size afterwards, and the time for one patch on a busy machine.

| | Tallyboard, 1,030 of 32 KB | Quaydesk, 616 of 96 KB | Longview, 310 of 387 KB |
|---|---|---|---|
| each patch whole, Huffman codes only | 79%, 63 µs | 77%, 193 µs | 68%, 687 µs |
| each patch whole, DEFLATE level 2 | 59%, 203 µs | 39%, 371 µs | 40%, 2,020 µs |
| … level 5 | 55%, 443 µs | 37%, 862 µs | 37%, 3,818 µs |
| each row once, and cached | 121%, 782 µs | 67%, 288 µs | 97%, 1,014 µs |
| chunks of about 32 rows, cached | 72%, 302 µs | 43%, 369 µs | 49%, 1,442 µs |
| **chunks of about 16 KiB, cached** | 61%, 283 µs | 46%, 400 µs | 44%, 1,978 µs |
| … the share of the bytes that were in the cache | 3% | 36% | 44% |

Compressing a row once does not work: a row is too short to have any repetition in it. On first loads, caching chunks saves no time either, against compressing each patch whole.
It is chosen for the other case, a bulk change that thousands of clients get at once. A chunk ends where a rolling hash of the bytes before it says so, and therefore two patches that share a long run of rows share its chunks, whatever comes
before it. In a test, 100 patches that share 20,000 rows at different offsets have under a tenth of their bytes compressed afresh.

## Where it pays

The first version (`fdfe9dd`) compressed every patch of 8 KiB or more. On Tallyboard it saved 22% of the bytes sent, and took 8% of the node's time, which is four times what I had expected from the table ([that run](runs/tls-profile-busy.json)).
So I counted the round trips that slow start needs for each recorded load, with 3 KB for the welcome. These are calculated, not measured on a network.

| mean round trips | Tallyboard | Quaydesk | Longview |
|---|--:|--:|--:|
| not compressed | 2.00 | 3.42 | 4.96 |
| compressed | 2.00 | 2.64 | 3.96 |

**On Tallyboard it does not pay.** The threshold is now 40 KiB, about what two round trips carry (`d10bcb2`). Longview's load is 217 KB shorter for 2 ms of the node's time, which at 10 Mbit/s is 170 ms and a round trip.

One goroutine compresses, so it can take at most one core, and neither the engine nor the senders wait for it. While it is 8 MiB behind, patches leave as they are.

## How a client reads it

| option | verdict |
|---|---|
| WebSocket's `permessage-deflate` | It needs no code in a browser. But it cannot be agreed for one direction only, so the node would have to inflate whatever an unauthenticated connection sends. Not built. |
| Our own frame, and `fflate` | It is synchronous, and works in React Native. It added 2.1 KB to a client of 27.5 KB. |
| Our own frame, and the platform's `DecompressionStream` | **Chosen.** Frames that follow a compressed patch have to wait for it. A client without that class does not ask for compression. |

The lab measures a resume as a share of a first load. It counts both before compression, so that the share means what it did.
