# TLS as a transformer

**Problem.** A page served over HTTPS may only open `wss://`, so nearly every real client comes through TLS. Yet no figure of ours included it, and a
socket under TLS took the slow way ([040](0040-sockets.md)): a goroutine to read it for life, and a new one for each frame. With `levada-lab run --tls`
it cost a third more of the cores, and 37 KB more for each client.

**Options.**

1. *Leave it to a proxy.* That moves the cost, and adds a hop.
2. *Kernel TLS, or our own record layer.* Both need the session's keys, which Go gives out only for debugging, and the second is cryptography by hand.
3. *Give `crypto/tls` a connection that never blocks.* Its writes go into a buffer, which a sender then writes like any other frame. Its reads fail
   with `EAGAIN`, which it takes for a timeout and survives. The poller can then park the session.

The third is built (8288ce6). Tallyboard at scale 0.025 with 13,333 clients on three cores; three alternating runs of 35 s on an idle VM, each beside a run without TLS.

| | cores | KB a client | commit p99, ms | without the hot row | first load |
|---|---|---|---|---|---|
| TLS, goroutines (a545f83) | 0.67, 0.65, 0.65 | 95, 94, 97 | 87, 78, 87 | 60, 31, 49 | 45, 46, 47 |
| TLS, polled | 0.57, 0.58, 0.56 | 75, 80, 75 | 80, 85, 89 | 20, 27, 21 | 25, 27, 23 |
| no TLS, before | 0.51, 0.49, 0.49 | 57, 58, 59 | 83, 80, 78 | 42, 27, 20 | 20, 18, 19 |
| no TLS, after | 0.50, 0.51, 0.49 | 55, 57, 55 | 81, 97, 81 | 44, 25, 21 | 17, 25, 19 |

So TLS costs less than half of what it did, in cores, and about half in memory. The hot row, which sets the p99, is the kernel's work and did not move.

**Two traps.** TLS reads ahead, so the kernel can be empty while whole messages wait. A session now parks only after a read that found nothing, which costs
every socket one more system call for each message. And reading can make TLS write, to answer a key update. Those answers wait for the next frame, so they have a bound.

**Left.** `crypto/tls` keeps a buffer as large as the longest record that it has read, here the hello's 6 KB, and the collector's room doubles that. Only `unsafe` could free it.

**A wrong guess.** I began by looking for time in the hot row again. A trace of single bursts and a kernel profile showed what [281](0281-one-way-to-save-frames.md) had: no
function of the send has over 8% of the node, and over half of the send is the receiver's side of loopback.
