# Sockets: an event loop for the idle ones, and binary patches

A node holds 13,000 to 17,000 sockets, and nearly all of them are idle at any moment. The aim is 50 KB of memory for each
client, everything included, so what an idle socket holds matters, and so does what the collector must scan.

## A goroutine for each, against an event loop

Both were built, with the same send path ([041](0041-sending.md)) and the same frame reader.

- **A goroutine for each** (`af17aae`), made as lean as we could: it holds no buffer while it waits, and a fresh goroutine
  takes over after the hello, whose JSON grows the stack.
- **epoll** (`33f6a36`). An idle session is parked: it has no goroutine. One goroutine waits on an epoll instance, and
  starts a goroutine for a socket that has input. That one reads, handles the messages and parks the session again.
  Handlers block on purpose (rate limits, the engine's queue), so they cannot run on the loop itself.

`BenchmarkCrowd`: 15,000 sockets from a second process over loopback, three cores for the server, no engine behind it.
Medians of three alternating runs, on a shared machine with a load of 3 to 5 on 32 cores.

| | goroutine | epoll |
|---|---|---|
| heap and stacks for each socket | 7.2 KB | **2.8 KB** |
| CPU for one full collection | 103 ms | **46 ms** |
| CPU for a received `open`, at 3,000 a second, parsing included | 107 µs | **76 µs** |
| CPU for a sent frame, at 25,000 a second | 13.6 µs | 11.3 µs |
| CPU for an arrival: accept, upgrade, token, a hello of 20 queries | 326 µs | 304 µs |

The last two rows are the same code on both sides, so they show the noise. epoll was ahead on the first three in every
pair of runs, and it stays. The kernel's own memory for a socket is not counted.

We expected epoll to pay for its memory with slower messages, since it starts a goroutine and makes one more system call
for each. It was faster. The likely reason is that a parked goroutine's stack is cold, and has to grow again after
each collection shrinks it; we did not check that.

The other way is not gone. Under TLS, and on systems other than Linux, a session simply never parks. The tests of
framing, bad input and deadlines run both ways. (Since [380](0380-tls-as-a-transformer.md), TLS is polled too.)

A received message is still dear. In a profile, about a third of it was `encoding/json`, and another third the read
and its buffer. That is where to look if it ever shows in a whole node's profile.

## JSON against binary patches

`BenchmarkEncoding` (`c4a157c`, since removed) makes a patch of 700 Tallyboard rows drawn at random. JSON gets its best
case: lists of values, with no column names. One run, on a busy machine.

| | JSON | cells |
|---|---|---|
| bytes | 60,563 | **40,760** |
| to make the patch from stored rows | 1,082 µs | **41 µs** |
| for a Go client to split it into cells | 1,590 µs | **39 µs** |

A node could encode each row's JSON once and keep it, but would then hold every row twice. Cells are the bytes that the
copy already has. Patches stay binary, and the other messages, which are rare, stay JSON. This compares the encodings
alone, not two whole systems, and a browser, whose JSON parser is native, was not measured.
