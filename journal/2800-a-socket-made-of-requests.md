# A socket made of requests

## The problem

Behind a proxy that refuses WebSockets, an app said "connecting" for ever. A trial by a new user found that, and nothing in the manual warned of it.
A fallback must keep every promise, also behind a balancer that is not sticky and a proxy that buffers. It must not become a second implementation of sessions.

## The design

**The tunnel carries bytes, and not messages.** They are the very bytes that follow a WebSocket's upgrade. So the gateway gets one more connection, an in-memory pipe, and runs its ordinary session on it: admission, quotas, parts, hand-overs and drain.
In the client, the tunnel looks like a `WebSocket`. [The protocol](../protocol/README.md#without-websockets) has the requests.

- Each direction counts its bytes, and each request names an offset. A repeat, a late copy or a cut is then harmless. A later request of one direction ends the earlier one, which bounds a tunnel's connections.
- The pipe has no buffer, and the tunnel has no goroutine. While no request waits, the gateway sees a busy socket, and merges that client's patches. At most 256 KiB are unconfirmed.
- The id is in the body, since proxies log URLs. The body has no content type, so browsers send no preflight.
- The id begins with the owner's id. Another node looks that up among the nodes' own reports, and passes the request on over HTTP/2, so thousands of waiting requests take a few files.
- The clients' port had no keep-alive. A connection is now kept between a known client's requests, and is the first to be closed when files run short.

**Polling comes first.** A response ends as soon as it has bytes, which is right behind any proxy. It begins with one byte at once, and the client streams only after it has seen that byte come well before the next.
A wrong guess there costs a request or a reconnection, and no answer.

**A failed dial is no evidence.** The node may be dead, or have a crowd, and its clients must not all turn to a dearer transport. So the client asks the same address by HTTP whether it is calm, and tries a socket that the node answers at once with a frame.
It leaves sockets after two failed trials between three good answers. A client that has had a socket begins that only after 15 s without one, since even a probe costs a crowded node a handshake.
A first visit has its tunnel after about six round trips if sockets are refused, and after 7 s if they hang.

## Options that lost

These were reasoned through, and not built.

| option | why not |
|---|---|
| Server-sent events for the way down | Patches are binary, so base64 would add a third. `EventSource` puts the id in the URL, and cannot confirm bytes. |
| Stream first, and poll after a silence | A proxy that buffers by size passes a large first load, and then holds the next small patch until a timeout. |
| A new session for each request that reaches another node | Each would cost a resume, and three requests in four do so among four nodes. |
| Pass requests on through the log's servers | Clients' bytes would compete with commits, and would stop when the log does. |
| Remember the fallback across reloads | It saves six round trips, and keeps a laptop on HTTP after it has left that network. |

## What it costs a node

`go run ./lab/ceilings http -rows 500000 -seconds 8`, on 9 cores of a shared machine, without TLS. 2,000 clients each get one patch a second. The time is that of both nodes, and includes following the commits.
Memory is Go's live heap and stacks, so it leaves out the views, which are the same for all.

| way | µs of a core for each patch, two runs | KB for each client |
|---|--:|--:|
| a socket | 116; 104 | 6 |
| a streamed response | 167; 166 | 62 |
| polls | 281; 312 | 52 |
| streamed, through another node | 238; 196 | 84 |
| polls, through another node | 541; 555 | 73 |

So a patch costs 1.5 times a socket's at best, and 5 times at worst. The memory is mostly three goroutines and their buffers, where an idle socket has none.
In the first run a buffer went from 512 bytes to 32 KiB in one step, and the two streamed rows had 94 and 145 KB. It now doubles.

## What the checks found

- **A wrong guess about nginx.** With `proxy_buffering on` it still passes on each chunk of an HTTP/1.1 upstream, so the test of a buffering proxy streamed. It buffers with its default, HTTP/1.0, which the test now uses.
- **The black-box check with `--http`** repeats, delays, cuts and buffers one request in a hundred. With seed 7, 20 devices, TLS and a balancer, it first broke `convergence`, on a machine whose load was 80: calm commits already took 957 ms at p99.
  On 9 cores of its own the same run held, through ten faults. No run showed a wrong state or write.

| 20 s with no faults, on those cores | commit to screen, median; p99 | write settled, median; p99 |
|---|--:|--:|
| sockets | 12; 50 ms | 33; 233 ms |
| HTTP | 16; 80 ms | 37; 279 ms |
| HTTP with TLS, and a new connection for one request in five | 30; 367 ms | 93; 1,657 ms |

**The runs with TLS are not explained in full.** Three more were made while the machine ran other tests, and two of those broke `within-a-second` or `convergence`. In the last, each of the check's two client processes used 80% of a core and its event loop was 416 ms late at p99, while each node used a quarter of a core.
Sockets with TLS had 705 ms at p99 just before it. So the clients' processes are the likely limit, but no run on a quiet machine has confirmed that. The standard pass has `--http` without TLS.

Without TLS, seed 8 also failed to converge, from its start and before any fault, on shared cores of a machine whose load was about 120. On 9 cores, at a load of 107, it held through six faults, and so did a calm run with TLS beside it.
