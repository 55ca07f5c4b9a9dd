# 553. What a socket costs, with TLS

**The problem.** The bounds, 15,000 clients a core and 100 KB a client, now hold with TLS on. This entry is about the part of that which lies outside the engine.

[A profile](runs/tls-profile-busy.json) of Tallyboard at scale 0.025, with 13,333 clients over TLS on three cores of a busy machine, and 0.5% of them replaced each second:

| | share of the node's time |
|---|--:|
| the `sendto` system call, once for each frame; on loopback it includes the receiver's side | 39% |
| encrypting those frames | 5% |
| TLS handshakes | 5% |
| reading and decoding clients' messages and hellos | 4% |
| the heartbeat loop | 1% |
| writing records | 1% |
| compression, before its threshold was raised ([554](0554-compressing-large-patches.md)) | 8% |

An idle socket already had no goroutine and no buffer of ours ([040](0040-sockets.md), [380](0380-tls-as-a-transformer.md)). But the heap profile had 87 to 97 MB in `bytes.Buffer`, more than in anything else.

## Memory

`crypto/tls` keeps its read buffers at their largest size, which the handshake and the hello set. That was about 7 KB for each socket, and as much again in the collector's room.

| option | verdict |
|---|---|
| Kernel TLS | Go gives out the session's keys only for debugging, and our test machines' kernel lacks the module. Not built. |
| Our own record layer after the handshake | It would also save the 0.7 KB of `tls.Conn`, but it is cryptography by hand. Not built. |
| Empty those private fields, through reflection, whenever a read finds nothing | **Chosen** (`60e7f22`). It is 40 lines. If a later Go changes the fields, they are left alone and a test fails. |

A TLS socket now has 4.4 KB of live heap in the gateway and in TLS together, of which 1.6 KB is the cipher's tables.

In two alternating pairs of runs, those buffers went from 97 and 87 MB to 2.5 and 1.5, and the node's memory for each client from [79](runs/tls-buffers-before-2.json) and [83 KB](runs/tls-buffers-before.json) to [68](runs/tls-buffers-after.json) and [73](runs/tls-buffers-after-2.json).
That was before the engine was rebuilt. The machine was so overloaded that three of the four runs dropped most of their clients for a while, so their times and cores say nothing, and the memory is rough.

## System calls

A frame takes one call, and frames that wait for the same socket share one. Batching the calls of different sockets, as io_uring can, would save only the entry to the kernel. That is 0.18 µs here, by a loop of `getppid`,
of the 12 µs that a frame's call takes. So it was not built. The rest is TCP, and only fewer frames make it less. The largest class of frames that carry nothing is the quick heartbeats ([551](0551-connect-first-and-disconnect-second.md)).

So this work made the node smaller, but in a cluster no faster. At this scale the frames alone allow about 40,000 clients a core.

## Address space

A node used to reserve 32 GiB of address space at its first query, and panicked there under `ulimit -v`. The views no longer live in such a reservation. What remains is the copy: half a gigabyte for each memtable, and the mapped files.
With a limit of 16 or 4 GiB, a run with 500 clients passed; we kept no report of those. With 2 GiB the node never became ready, and read all of Postgres again for each attempt. It now tries the reservation before it does anything else, and stops with the remedy (`f1801c9`).
Under any limit it warns, since a copy can outgrow one later. Strict overcommit fails the same call, but was not tried.
